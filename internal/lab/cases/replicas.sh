#!/usr/bin/env bash
# Gives the voters of a running cluster shares, fills it beyond any one disk, and then takes keepers, a region and all power away.
# Each step runs under perch verify. At the end every key is read back.
#
#	unshare -mn internal/lab/cases/replicas.sh PERCH
#
# It needs Linux, root and redis-cli. Each node's disk is a tmpfs that the script mounts, so it needs 16 GB of memory.
#
#	OLD=PERCH    the build that forms the cluster
#	DISK=1500m   the size of each disk
#	KEYS=160000  with values of 10,000 bytes
set -euo pipefail
perch=${1:?usage: replicas.sh PERCH}
dir=$(mktemp -d)
trap 'exec 2>/dev/null; kill -9 $(jobs -p) || true; wait; umount "$dir"/k-?? || true; [ -n "${KEEP:-}" ] || rm -rf "$dir"' EXIT
source "$(dirname "$0")/sharing.sh"
ip link set lo up

describe k "a b c" 5
mv "$dir/k.toml" "$dir/all.toml"
declare -A shares=([a1]=all [b1]=all [c1]=all)
for node in {a,b,c}{1,2,3} a4 b4; do
	mkdir "$dir/k-$node"
	mount -t tmpfs -o "size=${DISK:-1500m},mode=700" perch "$dir/k-$node"
	mountpoint -q "$dir/k-$node"
done

list() { # node=share...: rewrites the cluster file; an empty share takes the node out
	for pair; do shares[${pair%=*}]=${pair#*=}; done
	head -n 2 "$dir/all.toml" >"$dir/next.toml"
	for node in $(printf '%s\n' "${!shares[@]}" | sort); do
		[ -n "${shares[$node]}" ] || continue
		grep -B1 -A6 "^name=\"$node\"" "$dir/all.toml" | sed "s|^share=.*|share=\"${shares[$node]}\"|; /\"all\"/d" >>"$dir/next.toml"
	done
	mv "$dir/next.toml" "$dir/k.toml"
}
run() { "$perch" "$@" --config "$dir/k.toml"; }
ready() { for node; do until curl -sf "127.0.0.1:$((ports[k-$node] + 2))/readyz" >/dev/null; do sleep 0.2; done; done; }
add() { # node=share
	list "$1"
	start k "${1%=*}"
	run member add "${1%=*}" >/dev/null 2>&1
	ready "${1%=*}"
}
rebuild() { # node=share
	list "$1"
	until run status --can-stop "${1%=*}" >/dev/null 2>&1; do sleep 0.2; done
	empty k "${1%=*}"
	start k "${1%=*}"
	ready "${1%=*}"
}
checked() { # function duration: runs it under perch verify
	awk '/^\[\[/ { node = $0; getline; skips = /"a2"/; if (!skips) print node } !skips' "$dir/k.toml" >"$dir/clients.toml" # a2 will be removed
	"$perch" verify --config "$dir/clients.toml" --duration "$2" --rate 200 --load 500 --out "$dir/verify" >"$dir/verdict" 2>&1 &
	local verifying=$! began=$SECONDS
	sleep 3
	"$1"
	echo "$1: $((SECONDS - began)) s of $2"
	wait $verifying || { cat "$dir/verdict" && exit 1; }
	tail -n 12 "$dir/verdict" | sed 's/^/  /'
}
rows() { head -c $((7500 * $2)) /dev/urandom | base64 -w 10000 | awk -v prefix="$1" '{ printf "%s:%08d\t%s\n", prefix, NR, $0 }' >"$dir/$1"; }

list
perch=${OLD:-$perch} start k a1 b1 c1
"${OLD:-$perch}" init --config "$dir/k.toml" >/dev/null 2>&1
rows early 5000
"${OLD:-$perch}" import --config "$dir/k.toml" "$dir/early" >/dev/null 2>&1
for node in a1 b1 c1; do crash k $node && start k $node && ready $node; done
run upgrade >/dev/null
run shares enable >/dev/null

narrow_the_voters() {
	for region in a b c; do
		add "${region}2=2/3"
		add "${region}3=3/3"
		rebuild "${region}1=1/3"
	done
}
checked narrow_the_voters 60s
rows late "${KEYS:-160000}"
timed "import $(du -m "$dir/late" | cut -f1) MB" run import --queue 1s "$dir/late"

replace_a_keeper_and_split_a_share() {
	crash k a2
	add a4=2/3
	run member remove a2 >/dev/null 2>&1
	list a2=
	add b4=6/6
	rebuild b3=5/6
}
checked replace_a_keeper_and_split_a_share 60s

lose_a_region_and_then_all_power() {
	empty k c1 c2 c3
	sleep 5
	start k c1 c2 c3
	ready c1 c2 c3
	crash k a1 a3 a4 b1 b2 b3 b4 c1 c2 c3
	start k a1 a3 a4 b1 b2 b3 b4 c1 c2 c3
	ready a1 a3 a4 b1 b2 b3 b4 c1 c2 c3
}
checked lose_a_region_and_then_all_power 60s

# Only c2 stores 2/3 while the voters' logs fill their disks. It is then lost, and the other two return.
fill_the_logs() {
	local value count=0
	value=$(head -c 75000 /dev/urandom | base64 -w 0)
	crash k a4 b2
	until [[ $(redis-cli -p "${ports[k-a1]}" -r 100 set filler "$value") = *OOM* ]]; do count=$((count + 100)); done
	echo "writes were refused after $((count / 10)) MB"
	run status | grep Warning.*replica || true
	empty k c2
	start k a4 b2 c2
	ready a4 b2 c2
	until [ "$(redis-cli -p "${ports[k-a1]}" set filler 1)" = OK ]; do sleep 0.5; done
}
checked fill_the_logs 90s

recover_without_a_region() {
	crash k a1 a3 a4 b1 b2 b3 b4 c1 c2 c3
	start k b1 b2 b3 b4 c1 c2 c3
	run recover --yes >/dev/null 2>&1
	start k a1 a3 a4
	ready a1 a3 a4 b1 b2 b3 b4 c1 c2 c3
}
checked recover_without_a_region 40s

run shares show | grep -v Warning | uniq
for node in a4 b3 c2; do
	cat "$dir/early" "$dir/late" | cut -f1 | xargs -n 100 redis-cli -p "${ports[k-$node]}" mget | cmp - <(cat "$dir/early" "$dir/late" | cut -f2)
done
echo "all are equal"
