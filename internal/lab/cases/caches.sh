#!/usr/bin/env bash
# Measures the cache of the Go client and the edge. It is meant for an idle machine with 32 cores.
#
#	internal/lab/cases/caches.sh PERCH CASE…
#
#	hit      a hit in the Go client, on more and more cores (1 minute)
#	rates    millions of keys read a second by caching Go clients, beside 25,000 writes (4 minutes)
#	miss     reads that mostly miss, straight to the nodes and by way of edges, in turn (3 minutes)
#	flock    what many caches cost their node, and what freezing them does to writes (3 minutes)
#	cost     reads for each CPU-second of a node and of an edge, with stock clients (1 minute)
#	clients  one edge with more and more connections (1 minute)
#
# Run it from the repository's root. It needs Linux, Go, taskset, redis-cli and redis-benchmark.
#
#	BENCH=…          more flags of perch bench, which override a case's own
#	RATES='players:25:40:7'  the runs of rates: a workload, millions of keys a second, clients, and the nodes' cores
#	EDGES='./old ./new'  the programs whose edges miss and cost compare; by default PERCH alone
#	FLOCKS='0 1000'  the numbers of caches for flock; 1000f is 1,000 that are frozen for half of every second
set -euo pipefail
perch=${1:?usage: caches.sh PERCH CASE…}
shift
here=$(dirname "$0")
dir=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"' EXIT
ulimit -n "$(ulimit -Hn)"
all_cores=$(nproc)
read -ra extra <<<"${BENCH:-}"

# start_dev sets $node and $edge to the addresses in the region use, and $node_pid and $edge_pid. Its arguments come before the command.
start_dev() {
	rm -rf "$dir/dev"
	"$@" "$perch" dev --dir "$dir/dev" --port 0 --max-clock-offset 1ms >"$dir/dev.txt" 2>&1 &
	dev=$!
	until grep -qs '^Ready' "$dir/dev.txt"; do
		kill -0 "$dev" || { cat "$dir/dev.txt" >&2 && exit 1; }
		sleep 0.1
	done
	read -r node edge < <(awk '$2 == "use-1" && $3 == "voter" { print $4, $7 }' "$dir/dev.txt")
	node_pid=$(pgrep -P "$dev" -f -- '--node use-1$')
	edge_pid=$(pgrep -P "$dev" -f -- '--region use ')
}

# cores FROM TO prints some cores of a machine with 32, scaled to this one.
cores() { echo "$(($1 * all_cores / 32))-$(($2 * all_cores / 32))"; }

pin() { for pid in "${@:2}"; do taskset -apc "$1" "$pid" >/dev/null; done; }

# shellcheck disable=SC2046 # These are several words.
pin_dev() { pin "$1" "$dev" $(pgrep -P "$dev"); }

stop_dev() { kill "$dev" && wait "$dev" && rm "$dir/dev.txt"; }

# A generator that is offered too much would take minutes to catch up.
bench() { timeout "${limit:-600}" "$perch" bench --config "$dir/dev/cluster.toml" "$@" "${extra[@]}" 2>"$dir/bench.txt" | tail -1 || tail -1 "$dir/bench.txt"; }

ticks() { awk '{ print $14 + $15 }' "/proc/$1/stat"; }

# meter NAME PID command… prints the cores and memory that a process used while the command ran.
meter() {
	local name=$1 pid=$2 began=$EPOCHREALTIME before
	before=$(ticks "$pid")
	"${@:3}"
	awk -v name="$name" -v ticks=$(($(ticks "$pid") - before)) -v hz="$(getconf CLK_TCK)" -v began="$began" -v now="$EPOCHREALTIME" \
		'/VmRSS/ { printf "%s_cores=%.2f %s_MiB=%d ", name, ticks / hz / (now - began), name, $2 / 1024 }' "/proc/$pid/status"
}

case_hit() { go test ./client -run '^$' -bench Hit -cpu 1,4,16,"$(nproc)" | grep '^Benchmark' | tr -s ' \t' ' '; }

# The nodes, their network and the edges get some cores, and the generator the rest.
case_rates() {
	start_dev taskset -c "$(cores 0 3)"
	pin_dev "$(cores 0 31)"
	bench --keys 20000000 --load-only
	for run in ${RATES:-steady:3:10:18 players:25:40:7}; do
		IFS=: read -r workload millions clients nodes <<<"$run"
		pin_dev "$(cores 0 $((nodes - 1)))"
		(
			pin "$(cores "$nodes" 31)" "$BASHPID"
			limit=50 bench --keys 20000000 --skip-load --writes 25000 --once --cache 256MiB --warm-up 20s --duration 10s \
				--workload "$workload" --reads "${millions}000000" --clients "$clients" >"$dir/report.txt"
		) &
		local load=$!
		sleep 22
		printf '%s ' "$run"
		meter node "$node_pid" meter generator "$(pgrep -n -f -- "bench --config $dir/")" sleep 7
		wait "$load"
		grep -oE 'VOID|WRONG|perch:.*|\b((read|write|ping|late)_p(50|99)_ms|hits_percent|failed|wrong|\w+_per_s)=\S+' "$dir/report.txt" | xargs -d '\n'
	done
	stop_dev
}

case_miss() {
	start_dev
	bench --workload cold --keys 5000000 --load-only
	for _ in 1 2 3; do
		for kind in pool in-order; do
			time_misses --client "$kind"
			for program in ${EDGES:-$perch}; do
				with_edge "$program" 1GiB time_misses --client "edge:$kind" --edges "use=127.0.0.1:$own_port"
			done
		done
	done
	stop_dev
}

time_misses() {
	bench --workload cold --keys 5000000 --skip-load --regions use --reads 100000 --warm-up 2s --duration 8s "$@" |
		grep -oE 'VOID|WRONG|\b(read_p(50|99)_ms|hits_percent|failed|client)=\S+' | xargs
}

# with_edge PROGRAM CACHE command… runs the command beside another edge, at $own_port, whose id is $own_pid.
own_port=6799
with_edge() {
	"$1" edge --nodes "$node" --listen "127.0.0.1:$own_port" --cache "$2" >/dev/null 2>&1 &
	own_pid=$!
	until redis-cli -p "$own_port" PING >/dev/null 2>&1; do kill -0 "$own_pid" && sleep 0.05 || exit 1; done
	printf '%s ' "${1##*/}"
	"${@:3}"
	kill "$own_pid" && wait "$own_pid"
}

# Other caches borrow a tenth of the keys meanwhile, so 2,500 writes a second are announced to the whole flock.
case_flock() {
	go build -o "$dir/flock" "./$here/flock"
	start_dev taskset -c "$(cores 0 7)"
	pin "$(cores 8 15)" "$node_pid"
	bench --load-only
	for count in ${FLOCKS:-0 1000 1000f 3000 6000}; do
		taskset -c "$(cores 24 31)" "$dir/flock" -node "$node" -clients "${count%f}" >"$dir/flock.txt" &
		local flock=$!
		until [[ -s $dir/flock.txt ]]; do kill -0 "$flock" && sleep 0.1 || exit 1; done
		(
			pin "$(cores 16 23)" "$BASHPID"
			bench --workload players --skip-load --reads 500000 --clients 25 --writes 25000 --warm-up 8s --duration 12s
		) >"$dir/report.txt" &
		local load=$!
		sleep 9
		printf 'caches=%s ' "$count"
		local waited
		waited=$(withheld)
		meter network "$dev" meter generator "$(pgrep -n -f -- "bench --config $dir/")" \
			meter other_node "$(pgrep -P "$dev" -f -- '--node sae-1$')" meter node "$node_pid" freeze_if "$count" "$flock"
		printf 'receipts_withheld=%s ' $(($(withheld) - waited))
		wait "$load"
		{ grep -oE 'VOID|WRONG|\b((write|late)_p99_ms|hits_percent|leader_changes|failed)=\S+' "$dir/report.txt" && tail -1 "$dir/flock.txt"; } | xargs
		kill "$flock"
		rm "$dir/flock.txt"
	done
	stop_dev
}

# withheld counts the receipts that have waited for caches, at all nodes.
withheld() {
	awk '$3 == "voter" { sub(/.*:/, "", $4); print $4 }' "$dir/dev.txt" | xargs -I{} redis-cli -p {} INFO lending |
		awk -F: '/withheld/ { sum += $2 } END { print sum }'
}

freeze_if() {
	for _ in {1..10}; do
		[[ $1 != *f ]] || kill -STOP "$2"
		sleep 0.5
		kill -CONT "$2"
		sleep 0.5
	done
}

hits_and_misses() { redis-cli -p "${edge#*:}" INFO edge | awk -F: '/hits|misses/ { printf "%d ", $2 }'; }

drive_edge() { # connections, and the length of their pipelines
	redis-benchmark -p "${edge#*:}" --threads 8 -c "$1" -P "$2" -n $((2000000 * ($2 > 1 ? 10 : 1))) -r 10000 -t get --csv 2>/dev/null |
		awk -F'"' '/^"GET/ { printf "reads_per_s=%d p99_ms=%s ", $4, $14 }'
}

case_clients() {
	start_dev
	for shape in "100 1" "100 32" "1000 1" "9900 1"; do
		local before
		before=$(hits_and_misses)
		# shellcheck disable=SC2086,SC2183 # These are two words.
		printf 'connections=%s pipeline=%s ' $shape && meter edge "$edge_pid" drive_edge $shape
		awk '{ printf "hits_percent=%.2f\n", 100 * ($3 - $1) / ($3 - $1 + $4 - $2) }' <<<"$before $(hits_and_misses)"
	done
	stop_dev
}

# read_from PORT PID prints a line's worth of figures for each stock client.
read_from() {
	local kind reads before
	for kind in warm-up go-redis 1 32; do
		reads=$((${READS:-300000} * (${kind//[^0-9]/} + 0 > 1 ? 10 : 1)))
		before=$(ticks "$2")
		case $kind in
		warm-up | go-redis) "$dir/pool" -server "127.0.0.1:$1" -reads "$reads" ;;
		*) "$benchmark" -p "$1" --threads 2 -c 100 -P "$kind" -n "$reads" -r 10000 -t get ;;
		esac >/dev/null 2>&1
		[[ $kind == warm-up ]] || printf '%s=%d ' "${kind/#[0-9]*/pipelines_of_$kind}" $((reads * $(getconf CLK_TCK) / ($(ticks "$2") - before)))
	done
}

read_from_edge() {
	read_from "$own_port" "$own_pid"
	edge=:$own_port hits_and_misses | awk '{ printf "hits_percent=%.1f\n", 100 * $1 / ($1 + $2 + 1) }'
}

case_cost() {
	go build -o "$dir/pool" "./$here/pool"
	benchmark=$(command -v valkey-benchmark || command -v redis-benchmark)
	start_dev
	"$benchmark" -p "${node#*:}" -P 1000 -n 100000 -r 10000 -d 64 -t set >/dev/null 2>&1
	printf 'node ' && read_from "${node#*:}" "$node_pid" && echo
	for cache in 1GiB 0; do
		for program in ${EDGES:-$perch}; do with_edge "$program" "$cache" read_from_edge; done
	done
	stop_dev
}

for name in "$@"; do
	declare -F "case_$name" >/dev/null || { echo "there is no case $name" >&2 && exit 2; }
	"case_$name"
done
