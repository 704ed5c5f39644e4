#!/usr/bin/env bash
# Writes new keys with a TTL of 10 s to a fresh `perch dev`, so that as many expire as are written.
# Each half minute it prints the rate, and each node's keys, memory and disk. They should all be level.
#
#	internal/lab/cases/expiry.sh PERCH
#
# It needs curl, and valkey-benchmark 9 or later, which stops at the first refusal.
#
#	RATE=100000    writes a second
#	DURATION=600   seconds
#	DEV=…          flags of perch dev; the default is --max-clock-offset 1ms
set -euo pipefail
perch=${1:?usage: expiry.sh PERCH}
dir=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"' EXIT
source "$(dirname "$0")/common.sh"

setting() { awk -F"[\"']" "/^$1 *=/ { print \$2 }" "$dir/dev/cluster.toml"; }

# shellcheck disable=SC2086 # These are several words.
"$perch" dev --dir "$dir/dev" --port 0 ${DEV:---max-clock-offset 1ms} >"$dir/dev.txt" 2>&1 &
await $! "$dir/dev.txt" '^Ready'
mapfile -t clients < <(setting client)
mapfile -t admins < <(setting admin)

writers=()
for client in "${clients[@]}"; do
	valkey-benchmark -q -p "${client##*:}" -c 100 -P 200 -r 2000000000 --rps $((${RATE:-100000} / ${#clients[@]})) --duration "${DURATION:-600}" \
		SET session:__rand_int__ "$(head -c 48 /dev/urandom | base64)" EX 10 >/dev/null &
	writers+=($!)
done

for ((written = 0, last = SECONDS; SECONDS + 30 < ${DURATION:-600}; )); do
	sleep 30
	read -r total nodes < <(for admin in "${admins[@]}"; do curl -sS "http://$admin/metrics"; done | awk '
		/^perch_writes_total.*acknowledged/ { total += $2 }
		/^perch_disk_bytes/ { disk = $2 / 2^20 }
		/^perch_table_keys/ { keys = $2 / 1000 }
		/^process_resident_memory_bytes/ { nodes = nodes sprintf("%dk keys, %d MiB, disk %d; ", keys, $2 / 2^20, disk) }
		END { printf "%d %s\n", total, nodes }')
	echo "$SECONDS s: $(((total - written) / (SECONDS - last))) writes a second; $nodes"
	written=$total last=$SECONDS
done
for writer in "${writers[@]}"; do wait "$writer"; done
