#!/usr/bin/env bash
# Backs up and restores a cluster in which no node has every key, under perch verify, while keepers are frozen, killed and emptied.
#
#	internal/lab/cases/cuts.sh PERCH
#
# Each backup is restored with other shares, and so is the kept log up to the same position. Their keys are read with
# SCAN and MGET, and must be equal. It needs Linux, redis-cli, and about 6 kB of disk for each key.
#
#	KEYS=1000000     with values of 300 bytes
#	MEMORY=512MiB    each node's --memory
#	SHARES=4         in place of all that, time each operation on a whole node and on so many shares
#	LOAD=100s        how long perch verify runs
set -euo pipefail
perch=${1:?usage: cuts.sh PERCH}
keys=${KEYS:-1000000}
dir=$(mktemp -d)
trap 'exec 2>/dev/null; kill -9 $(jobs -p) || true; wait; [ -n "${KEEP:-}" ] || rm -rf "$dir"' EXIT
source "$(dirname "$0")/sharing.sh"

restored() { # name arguments
	describe new x 3
	start new x1 x2 x3
	timed "restore $1 into thirds" "$perch" restore --config "$dir/new.toml" --scratch "$dir" "${@:2}"
	timed "  read every key" dump new-x2 "$1"
	sed 's/^/  /' "$dir/out"
	empty new x1 x2 x3
}

describe solo s 1
start solo s1
"$perch" init --config "$dir/solo.toml" >/dev/null 2>&1
head -c $((225 * keys)) /dev/urandom | base64 -w 300 | awk '{ printf "key:%016d\t%s\n", NR, $0 }' >"$dir/rows"
timed "import $keys keys" "$perch" import --config "$dir/solo.toml" "$dir/rows"
timed "back up one whole node" "$perch" backup --config "$dir/solo.toml" "$dir/whole.perch"
if [ -n "${SHARES:-}" ]; then
	describe again s 1
	describe parts s "$SHARES"
	start again s1
	timed "restore that into one" "$perch" restore --config "$dir/again.toml" "$dir/whole.perch"
	empty again s1
	start parts $(seq -f s%g "$SHARES")
	timed "restore that into $SHARES shares" "$perch" restore --config "$dir/parts.toml" --scratch "$dir" "$dir/whole.perch"
	rm "$dir/whole.perch"
	sed -n '1~5p' "$dir/rows" >"$dir/fifth"
	for node in solo-s1 parts-s1; do
		ask() { "$perch" "$1" --config "$dir/${node%-*}.toml" "${@:2}"; }
		rm -f "$dir/$node.perch"
		timed "$node: backup" ask backup "$dir/$node.perch"
		timed "$node: export" eval 'ask export - >/dev/null'
		timed "$node: DBSIZE" redis-cli -p "${ports[$node]}" dbsize
		timed "$node: KEYS" redis-cli -p "${ports[$node]}" keys '*99999'
		timed "$node: 1,000 first steps of SCAN" redis-cli -p "${ports[$node]}" -r 1000 scan 0
		timed "$node: write a fifth again" ask import "$dir/fifth"
		redis-cli -p "${ports[$node]}" -r -1 scan 0 >/dev/null &
		timed "$node: the same beside SCAN" ask import "$dir/fifth"
		kill $!
		(while ask backup "$dir/beside.perch" >/dev/null 2>&1 && [ ! -e "$dir/enough" ]; do rm "$dir/beside.perch"; done) &
		timed "$node: the same beside backups" ask import "$dir/fifth"
		touch "$dir/enough" && wait $! && rm -f "$dir/enough" "$dir/beside.perch"
	done
	empty parts $(seq -f s%g "$SHARES")
	start parts $(seq -f s%g "$SHARES")
	timed "restore the gathered one into $SHARES shares" "$perch" restore --config "$dir/parts.toml" "$dir/parts-s1.perch"
	exit
fi
empty solo s1

describe old "a b c" 2
mkdir "$dir/vault"
printf '[backup]\nto="%s"\nlog_every="2s"\n%s\n' "$dir/vault" "$("$perch" backup key "$dir/key" 2>/dev/null | grep '^ *public_keys')" >>"$dir/old.toml"
start old a1 a2 b1 b2 c1 c2
timed "restore that into halves" "$perch" restore --config "$dir/old.toml" --scratch "$dir" "$dir/whole.perch"
rm "$dir/whole.perch"
back_up() { "$perch" backup --config "$dir/old.toml" --node "$1" "$dir/$2.perch"; }
timed "back up the halves, idle" back_up a1 idle
rm "$dir/idle.perch"
until grep -qs 'stored a full backup' "$dir"/old-*.log; do sleep 1; done

"$perch" verify --config "$dir/old.toml" --duration "${LOAD:-100s}" --rate 300 --load 2000 --out "$dir/verify" >"$dir/verdict" 2>&1 &
verifying=$!
declare -A positions
during() { # name node fault: the fault comes once the backup has begun to arrive
	{
		until [ -n "$(find "$dir" -maxdepth 1 -name "$1.perch*" -size +1M)" ]; do sleep 0.02; done
		eval "$3"
	} &
	timed "back up at $2, with a keeper $1" back_up "$2" "$1"
	positions[$1]=$(awk '$1 == "position" { print $2 }' "$dir/out")
}
sleep 5
during frozen a1 "kill -STOP ${pids[old-a2]} ${pids[old-b2]}; sleep 4; kill -CONT ${pids[old-a2]} ${pids[old-b2]}"
sleep 8
during killed b1 "kill -9 ${pids[old-b2]}"
start old b2
sleep 5
empty old c2
start old c2
during emptied a2 "kill -STOP ${pids[old-c1]}; sleep 2; kill -CONT ${pids[old-c1]}"
await "${pids[old-c2]}" "$dir/old-c2.log" held=true

# The voter c1 becomes whole, from several sources.
empty old c1
sed -i '/name="c1"/,/share=/ s|share=.*|share="all"|' "$dir/old.toml"
start old c1
timed "widen a voter to all keys" await "${pids[old-c1]}" "$dir/old-c1.log" 'installed a snapshot'
wait $verifying || echo "perch verify has failed"
tail -n 25 "$dir/verdict"
echo "transfers that broke: $(cat "$dir"/old-*.log | grep -c 'could not send a backup' || true)"
for node in a1 c1; do echo "$node has $(dump old-$node $node)"; done
cmp "$dir/a1" "$dir/c1"
sleep 5 # for the kept log
crash old a1 a2 b1 b2 c1 c2
timed "back up from the folders of halves" "$perch" backup folder "$dir"/old-{a1,b1,c2} "$dir/folders.perch"
rm -r "$dir"/old-{a,b,c}{1,2}
restored folders "$dir/folders.perch"
cmp "$dir/folders" "$dir/a1"
rm "$dir/folders" "$dir/folders.perch" "$dir/c1"

for name in frozen killed emptied; do
	restored "$name" "$dir/$name.perch"
	restored log "$dir/vault" --key "$dir/key" --unsigned --position "${positions[$name]}"
	cmp "$dir/$name" "$dir/log"
	grep '^key:' "$dir/$name" | cmp - "$dir/rows"
	rm "$dir/$name" "$dir/$name.perch"
done
restored end "$dir/vault" --key "$dir/key" --unsigned
cmp "$dir/end" "$dir/a1"
echo "all are equal"
