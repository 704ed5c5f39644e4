#!/usr/bin/env bash
# Puts the workload cold on a fresh `perch dev` whose nodes have memory for a tenth of their keys. Every answer is checked.
#
#	internal/lab/cases/cold.sh PERCH [flags of perch bench]
#
# It takes the settings of writes.sh, and needs 22 cores and 12 GB of disk. With CGROUP, a node's
# page cache is bounded too, so that what misses the table really comes from the disk. The LIMIT
# is that of a container in which a node would take this much memory by default.
# On fewer cores, give DEV a geography of fewer regions, and lower --reads by 20,000 for each that it lacks.
export CORES=${CORES:-3} NETWORK_CORES=${NETWORK_CORES:-2} MEMORY=${MEMORY:-512MiB} LIMIT=${LIMIT:-680M}
exec "$(dirname "$0")/writes.sh" "${1:?usage: cold.sh PERCH [flags of perch bench]}" \
	--workload cold --keys 12000000 --reads 100000 --writes 25000 "${@:2}"
