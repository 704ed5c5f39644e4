#!/usr/bin/env bash
# Finds the peak of plain durable SETs on three nodes without distance, each on cores of its own.
# Every node has a valkey-benchmark of its own, and those share the remaining cores.
#
#	internal/lab/cases/peak.sh PERCH [more words for each SET, such as PX 1000]
#
# It needs Linux, taskset, and valkey-benchmark and valkey-cli (9 or later).
#
#	CORES=8        for each node
#	DURATION=30    seconds to measure for
#	KEYS=5000000
#	CONNECTIONS=32 to each node, with 250 writes in flight on each
#	PORT=26500     and the next eight
set -euo pipefail
perch=${1:?usage: peak.sh PERCH [words]}
shift
each=${CORES:-8} duration=${DURATION:-30} keys=${KEYS:-5000000} port=${PORT:-26500}
dir=$(mktemp -d)
trap 'kill -9 $(jobs -p) 2>/dev/null || true; wait 2>/dev/null; rm -rf "$dir"' EXIT
first=$(awk '/Cpus_allowed_list/ { print $2 + 0 }' /proc/self/status)
clients=$((first + 3 * each))-$((first + $(nproc) - 1))

echo 'cluster = "peak"' >"$dir/cluster.toml"
for i in 0 1 2; do
	printf '[[node]]\nname = "n%d"\nregion = "r%d"\nclient = "127.0.0.1:%d"\npeer = "127.0.0.1:%d"\nadmin = "127.0.0.1:%d"\n' \
		$i $i $((port + i)) $((port + 3 + i)) $((port + 6 + i))
done >>"$dir/cluster.toml"
nodes=()
for i in 0 1 2; do
	taskset -c $((first + i * each))-$((first + i * each + each - 1)) \
		"$perch" serve --config "$dir/cluster.toml" --node n$i --data "$dir/n$i" --memory 24GiB >"$dir/n$i.log" 2>&1 &
	nodes+=($!)
done
sleep 1
"$perch" init --config "$dir/cluster.toml" >/dev/null

write() { # flags of valkey-benchmark
	local pids=()
	for i in 0 1 2; do
		taskset -c "$clients" valkey-benchmark -p $((port + i)) --csv -P 250 -r "$keys" "$@" \
			SET ent:0000__rand_int__ "$(head -c 48 /dev/urandom | base64)" "${words[@]}" >"$dir/n$i.csv" 2>&1 &
		pids+=($!)
	done
	for i in 0 1 2; do wait "${pids[i]}" || { cat "$dir/n$i.csv" >&2 && exit 1; }; done
}
ticks() { awk '{ print $14 + $15 }' "/proc/$1/stat"; }

words=("$@")
for i in 0 1 2; do
	for _ in {1..100}; do [[ $(valkey-cli -p $((port + i)) SET ready 1) == OK ]] && break || sleep 0.1; done
done
write -c 8 --duration 5
before=()
for pid in "${nodes[@]}"; do before+=("$(ticks "$pid")"); done
write -c "${CONNECTIONS:-32}" --duration "$duration"
for i in 0 1 2; do
	tail -1 "$dir/n$i.csv" | awk -F'","' -v name=n$i -v ticks=$(($(ticks "${nodes[i]}") - before[i])) -v all=$((duration * $(getconf CLK_TCK))) \
		-v lapses="$(grep -c held=false "$dir/n$i.log")" \
		'{ printf "%s: %d writes a second, p50 %.0f ms, p99 %.0f ms, %.2f cores, %d lapsed leases\n", name, $2, $5, $7, ticks / all, lapses }'
done | awk '{ print; sum += $2 } END { print sum " writes a second in all" }'
