#!/usr/bin/env bash
# Measures how a region grows: a voter and its keepers, one for each share, on disks of one size and speed. Run it with 1, 2 and 4.
# It loads keys in proportion, and overwrites them evenly with the disks capped. With DURATION=0, it adds keys until the disks are full, and then until they stay so.
#
#	internal/lab/cases/shares.sh PERCH SHARES
#
# It needs Linux with the first version of cgroups, and root. Each disk is a loop device, on a file under $TMPDIR. Values are 300 bytes.
#
#	KEYS=2400000     for each share
#	DISK=4G          each node's
#	RATE=20000000    the bytes that it may write in a second
#	DURATION=600     seconds of overwrites
#	MEMORY=512MiB    each node's --memory
set -euo pipefail
perch=${1:?usage: shares.sh PERCH SHARES}
shares=${2:?usage: shares.sh PERCH SHARES}
keys=$((${KEYS:-2400000} * shares)) duration=${DURATION:-600}
dir=$(mktemp -d)
file=$dir/cluster.toml group=/sys/fs/cgroup/blkio/perch-$$
pids=() devices=()
trap 'exec 2>/dev/null; kill -9 $(jobs -p) || true; wait; umount "$dir"/*.mount || true; rmdir "$group"; rm -rf "$dir"' EXIT
source "$(dirname "$0")/common.sh"
mkdir "$group"

printf 'cluster="shares"\nlog_max_size="16MiB"\n' >"$file"
for i in $(seq "$shares"); do
	port=$((26600 + 3 * i))
	printf '[[node]]\nname="n%d"\nregion="r"\nclient="127.0.0.1:%d"\npeer="127.0.0.1:%d"\nadmin="127.0.0.1:%d"\n' "$i" $port $((port + 1)) $((port + 2))
	((i == 1)) || echo voter=false
	((shares == 1)) || echo "share=\"$i/$shares\""
done >>"$file"

for i in $(seq "$shares"); do
	truncate -s "${DISK:-4G}" "$dir/$i.image"
	mkfs.ext4 -q -m 0 -E lazy_itable_init=0,lazy_journal_init=0 "$dir/$i.image"
	mkdir "$dir/$i.mount"
	mount -o loop,discard "$dir/$i.image" "$dir/$i.mount"
	device=$(mountpoint -d "$dir/$i.mount")
	[[ $(<"/sys/dev/block/$device/loop/backing_file") == "$(realpath "$dir/$i.image")" ]]
	devices+=("$device")
	(echo $BASHPID >"$group/cgroup.procs" && exec "$perch" serve --config "$file" --node "n$i" --data "$dir/$i.mount/data" --memory "${MEMORY:-512MiB}") >"$dir/$i.log" 2>&1 &
	pids+=($!)
done
for i in $(seq "$shares"); do await "${pids[i - 1]}" "$dir/$i.log" msg=started; done
"$perch" init --config "$file" >"$dir/init.log" 2>&1 || { cat "$dir/init.log" && exit 1; }

# write pipelines SETs to the voter, and prints how many were acknowledged. awk works out each key's number, and when to stop.
write() { # number until
	exec 3<>/dev/tcp/127.0.0.1/26603
	base64 -w 300 /dev/urandom | awk -v keys=$keys -v end=$(($(date +%s) + duration)) \
		"$2 { printf \"QUIT\r\n\"; exit } { printf \"SET key:%016d %s\r\n\", $1, \$0 }" >&3 &
	echo $(($(grep -c '^+OK' <&3) - 1))
}
cap() { for device in "${devices[@]}"; do echo "$device $1" >"$group/blkio.throttle.write_bps_device"; done; }
written() { awk '{ printf "%.0f", $7 * 512 }' "/sys/dev/block/${devices[-1]}/stat"; }

if ((duration == 0)); then
	for ((keys = 0; ; )); do
		keys=$((keys + $(write 'keys + NR' 'NR > 50000')))
		if "$perch" status --config "$file" --json | grep '"disk_full": *true' >/dev/null; then break; fi
	done
	echo "$shares shares: the disks are full at $keys keys"
	# One disk may have been full only for a moment, until its log was trimmed.
	for ((calm = SECONDS, next = keys + 10000000; SECONDS < calm + 20; )); do
		sleep 1
		if "$perch" status --config "$file" --json | grep '"disk_full": *true' >/dev/null; then continue; fi
		held=$((${held:-$keys} + $(keys=$next write 'keys + NR' 'NR > 10000')))
		next=$((next + 10000)) calm=$SECONDS
	done
	echo "$shares shares: they stay full at ${held:-$keys} keys"
	exit
fi

loaded=$(write NR 'NR > keys')
cap "${RATE:-20000000}"
before=$(written) began=$SECONDS
writes=$(write '1 + int(rand() * keys)' 'NR % 1000 == 0 && systime() >= end')
bytes=$(($(written) - before)) took=$((SECONDS - began))
echo "$shares shares, $loaded keys: $((writes / took)) writes a second, $((bytes / writes)) bytes to a disk for each, $((bytes / took / 1000)) kB a second"
