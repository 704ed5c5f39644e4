#!/usr/bin/env bash
# Offers a small `perch dev` more writes than it carries, from one region. Its three nodes share one core, so that
# three more are enough for the emulated network, the edge and the generator. It prints the generator's report
# for each rate in turn, and the edge's processor time. It needs Linux and taskset.
#
#	internal/lab/cases/edge-overload.sh PERCH KIND WRITES... [-- flags of perch bench]
#
# KIND is in-order, pool or tagged by way of the edge, or "go" for the Go client at the nodes, with its retries on.
#
#	EDGE=…      another perch, to run the edge
#	DEV=…       flags of perch dev, such as --narrow all=5Mbit for a cluster that a pool can overload
#	CORES=1     for the edge, and for the generator
#	KEYS=300000
#	WARM_UP=6   seconds of each rate before it is measured
#	DURATION=8
set -euo pipefail
perch=$(realpath "${1:?usage: edge-overload.sh PERCH KIND WRITES... [-- flags of perch bench]}")
kind=$2
shift 2
rates=()
while (($#)) && [[ $1 != -- ]]; do rates+=("$1") && shift; done
shift || true
dir=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"' EXIT

source "$(dirname "$0")/common.sh"

take 1
printf '#!/bin/sh\nexec taskset -c %s %s "$@"\n' "$taken" "$perch" >"$dir/pinned"
chmod +x "$dir/pinned"
printf 'regions = ["use", "usw", "euw"]\ndefault_round_trip_ms = 180\n' >"$dir/three.toml"
take 1
: >"$dir/dev.txt"
# shellcheck disable=SC2086 # These are several words.
taskset -c "$taken" "$perch" dev --binary "$dir/pinned" --dir "$dir/dev" --port 0 --geography "$dir/three.toml" --max-clock-offset 1ms ${DEV:-} >"$dir/dev.txt" 2>&1 &
await $! "$dir/dev.txt" '^Ready'

take "${CORES:-1}"
: >"$dir/edge.txt"
seed=$(awk -F"[\"']" '/^client *=/ { print $2; exit }' "$dir/dev/cluster.toml")
taskset -c "$taken" "${EDGE:-$perch}" edge --nodes "$seed" --region use --listen 127.0.0.1:0 --cache 0 >"$dir/edge.txt" 2>&1 &
edge=$!
await "$edge" "$dir/edge.txt" '^listening on'
client=(--client "edge:$kind" --edges "use=$(awk '/^listening on/ { print $3 }' "$dir/edge.txt")")
[[ $kind != go ]] || client=(--resilient)

take "${CORES:-1}"
bench=(taskset -c "$taken" "$perch" bench --config "$dir/dev/cluster.toml" --keys "${KEYS:-300000}")
"${bench[@]}" --load-only >/dev/null 2>&1
for rate in "${rates[@]}"; do
	before=$(ticks "$edge") began=$SECONDS
	echo "== $rate writes a second"
	"${bench[@]}" --skip-load --regions use "${client[@]}" --reads 6000 --writes $((3 * rate)) --max-lateness 1m \
		--warm-up "${WARM_UP:-6}s" --duration "${DURATION:-8}s" "$@" 2>&1 | grep -E '^use|PING|all reads|all writes|failed with|wrong=|rror' || true
	echo "edge: $((($(ticks "$edge") - before) * 100 / $(getconf CLK_TCK) / (SECONDS - began)))% of a core"
done
