#!/usr/bin/env bash
# Measures what reads and writes cost one node whose keys exceed its memory. Run it at two sizes to see how that grows.
#
#	internal/lab/cases/size.sh PERCH KEYS
#
# It needs Linux, taskset and redis-benchmark, and about 130 bytes of disk for each key, and 3 GB more.
# Answers are checked in the workload cold. The other loads fall evenly on the keys.
#
#	CORES=8         for the node; the clients get the rest
#	MEMORY=512MiB   the node's --memory
#	CGROUP, LIMIT   as in writes.sh
#	REQUESTS=2000000   of each kind; there are four times as many plain writes
#	COLD=…          flags of perch bench
set -euo pipefail
perch=${1:?usage: size.sh PERCH KEYS}
keys=${2:?usage: size.sh PERCH KEYS}
requests=${REQUESTS:-2000000}
port=26500
dir=$(mktemp -d)
group=${CGROUP:+$CGROUP/perch-$$}
trap 'kill -9 $(jobs -p) 2>/dev/null || true; wait 2>/dev/null; rm -rf "$dir"; [[ -z $group ]] || rmdir "$group"' EXIT
source "$(dirname "$0")/common.sh"
take "${CORES:-8}"
server=$taken
take "${#cores[@]}"
clients=$taken
export LIMIT=${LIMIT:-680M}
export -f confine

printf 'cluster="size"\n[[node]]\nname="n"\nregion="r"\nclient="127.0.0.1:%d"\npeer="127.0.0.1:%d"\nadmin="127.0.0.1:%d"\n' \
	$port $((port + 1)) $((port + 2)) >"$dir/cluster.toml"

start() {
	bash -c '[[ -z $0 ]] || confine "$0" && exec "$@"' "$group" taskset -c "$server" \
		"$perch" serve --config "$dir/cluster.toml" --node n --data "$dir/data" --memory "${MEMORY:-512MiB}" >"$dir/log" 2>&1 &
	node=$!
	await "$node" "$dir/log" "$1"
}

cold() {
	taskset -c "$clients" "$perch" bench --config "$dir/cluster.toml" --workload cold --keys "$keys" --once "$@" 2>&1 |
		grep -E '^loaded|^perch:|PING|all reads|all writes|failed with|WRONG' | tr -s ' ' || true
}

measure() { # name count connections depth command...
	local cpu read written rate
	cpu=$(ticks "$node") read=$(disk "$node" read) written=$(disk "$node" write)
	rate=$(taskset -c "$clients" redis-benchmark -p $port --csv --threads 4 -r $((keys * 89 / 100)) -n "$2" -c "$3" -P "$4" "${@:5}" |
		awk -F'","' 'END { printf "%d", $2 }') || rate=failed
	echo "$1: $rate a second; each takes $((($(ticks "$node") - cpu) * 1000000000 / $(getconf CLK_TCK) / $2)) ns," \
		"reads $((($(disk "$node" read) - read) / $2)) bytes and writes $((($(disk "$node" write) - written) / $2))"
}

start 'msg=started'
"$perch" init --config "$dir/cluster.toml" >/dev/null 2>&1
cold --load-only --load-queue 200ms
# shellcheck disable=SC2086 # These are several words.
cold --skip-load ${COLD:---reads 50000 --writes 25000 --duration 20s}
key=ent:0000__rand_int__
value=$(head -c 48 /dev/urandom | base64)
measure "absent reads" "$requests" 16 16 GET "$key?"
measure "reads" "$requests" 16 16 GET $key
measure "conditional writes" "$requests" 64 64 SET $key "$value" XX
measure "plain writes" $((4 * requests)) 64 64 SET $key "$value"
echo "$(du -sm "$dir"/data/data/state-* | cut -f1) MiB in $(find "$dir"/data/data/state-* -name '*.sst' | wc -l) files;" \
	"$(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$node/status") MiB of memory at most"

kill -9 "$node"
wait "$node" 2>/dev/null || true
began=$(date +%s%3N)
start 'held=true'
echo "serving $(($(date +%s%3N) - began)) ms after a crash"
