#!/usr/bin/env bash
# Measures what a reader stores and writes in a region of some shares, with data in proportion. Run it with 1, 2 and 4.
#
#	internal/lab/cases/shares.sh PERCH SHARES
#
# It needs Linux, and about 1 kB of disk for each key, and 2 GB more for each node. Values are 300 bytes.
#
#	KEYS=2000000     for each share
#	WRITES=4000000   that then fall evenly on all keys
#	MEMORY=1GiB      each node's --memory
set -euo pipefail
perch=${1:?usage: shares.sh PERCH SHARES}
shares=${2:?usage: shares.sh PERCH SHARES}
keys=$((${KEYS:-2000000} * shares)) writes=${WRITES:-4000000}
dir=$(mktemp -d)
trap 'exec 2>/dev/null; kill -9 $(jobs -p) || true; wait; rm -rf "$dir"' EXIT
source "$(dirname "$0")/common.sh"
file=$dir/cluster.toml
printf 'cluster="shares"\nlog_max_size="16MiB"\n' >"$file"
pids=()

start() { # number settings
	local port=$((26600 + 100 * shares + 3 * $1))
	printf '[[node]]\nname="n%d"\nregion="r"\nclient="127.0.0.1:%d"\npeer="127.0.0.1:%d"\nadmin="127.0.0.1:%d"\n%b' "$1" $port $((port + 1)) $((port + 2)) "$2" >>"$file"
	: >"$dir/$1.log"
	"$perch" serve --config "$file" --node "n$1" --data "$dir/$1" --memory "${MEMORY:-1GiB}" >"$dir/$1.log" 2>&1 &
	pids+=($!)
	await $! "$dir/$1.log" msg=started
}

import() { # count key, as awk works it out from the line's number
	head -c $((225 * $1)) /dev/urandom | base64 -w 300 | awk -v keys=$keys "{ printf \"key:%016d\t%s\n\", $2, \$0 }" >"$dir/rows"
	"$perch" import --config "$file" "$dir/rows" 2>&1 | tail -1
	rm "$dir/rows"
}

start 0 ''
"$perch" init --config "$file" >/dev/null 2>&1
"$perch" shares enable --config "$file" >/dev/null
import $keys 'NR - 1'
for i in $(seq "$shares"); do
	start "$i" "voter=false\nshare=\"$i/$shares\"\n"
	"$perch" member add "n$i" --config "$file" >/dev/null 2>&1
	await "${pids[i]}" "$dir/$i.log" held=true
done
echo "the voter has $(du -smc "$dir"/0/data/state-* | awk 'END { print $1 }') MiB and a reader $(du -smc "$dir"/1/data/state-* | awk 'END { print $1 }');" \
	"its copy $(grep -m1 -o 'sent a snapshot.*' "$dir/0.log" | grep -o 'took=.*')"

voter=$(disk "${pids[0]}" write) reader=$(disk "${pids[1]}" write)
import "$writes" 'int(rand() * keys)'
sleep 10 # for the compactions
echo "$shares shares, $keys keys: for each write, the voter wrote $((($(disk "${pids[0]}" write) - voter) / writes)) bytes" \
	"and a reader $((($(disk "${pids[1]}" write) - reader) / writes))"
