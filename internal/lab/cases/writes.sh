#!/usr/bin/env bash
# Puts a heavy load of ONCE writes on a fresh `perch dev`, with each node on cores of its own.
# After the report of `perch bench`, it prints each node's processor time, memory and use of the disk.
#
#	internal/lab/cases/writes.sh PERCH [flags of perch bench]
#
# The emulated network gets the cores after the nodes', and the generator the rest. It needs Linux, taskset and curl.
#
#	CORES=4       for each node
#	NETWORK_CORES=4
#	DEV=…         flags of perch dev; the default is --max-clock-offset 1ms
#	DURATION=30   seconds to measure for, after a third as many of warming up
#	FAULT=…       a command of perch dev, such as 'pause leader --for 150ms', which runs a third of the way through
#	CHECK=…       a promise to check under this load. The last line says HELD or MISSED, and so does the exit status.
#	                takeover  the leader pauses for 3 s, and no other region's writes stall for 1 s
#	                hiccups   each node in turn pauses for 150 ms, and no request fails
#	                memory    nothing fails, and each node stays within MEMORY and grows under 5% in the last third.
#	                          It runs for ten minutes. Add --client in-order for tokens in place of sessions.
#	BINARY=…      another perch, to run the nodes
#	GENERATOR=…   a program that takes the place of `perch bench --once`
#	MEMORY=…      each node's --memory
#	CGROUP=DIR    a memory cgroup that you may add to. Each node gets one of its own below it, which bounds its page cache too
#	LIMIT=…       the size of each of those, such as 512M
#	PROFILES=DIR  where to leave each node's log, and a profile of its processor time from the second third
set -euo pipefail
perch=${1:?usage: writes.sh PERCH [flags of perch bench]}
shift
each=${CORES:-4}
case ${CHECK:=} in
'' | takeover | hiccups) duration=${DURATION:-30} ;;
memory)
	duration=${DURATION:-600}
	bound=$(numfmt --from=iec-i "$(tr -d B <<<"${MEMORY:?is needed, such as MEMORY=24GiB}")")
	;;
*) echo "CHECK must be takeover, hiccups or memory" >&2 && exit 2 ;;
esac
third=$((duration / 3))
dir=$(mktemp -d)
groups=${CGROUP:+$CGROUP/perch-$$}
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"; [[ -z $groups ]] || rmdir "$groups"-*' EXIT

source "$(dirname "$0")/common.sh"

setting() { awk -F"[\"']" "/^$1 *=/ { print \$2 }" "$dir/dev/cluster.toml"; }

fault() { "$perch" dev "$@" --dir "$dir/dev" >&2; }
kibibytes() { awk -v field="$2:" '$1 == field { print $2 }' "/proc/$1/status"; }

# Each check has one function that runs a third of the way through, and one that judges the report.
begin_takeover() {
	"$perch" dev pause leader --for 3s --dir "$dir/dev" >"$dir/paused.txt"
}

judge_takeover() {
	local paused
	paused=$(grep -oFf <(setting name) "$dir/paused.txt" | sed -n 1p)
	awk -v paused="${paused%-*}:" '
		/ keys read and / { region = $1 }
		/write stall/ && region != paused { print region, "write stall", $(NF - 1), "ms"; regions++; held += $(NF - 1) ~ /^[0-9.]+$/ && $(NF - 1) < 1000 }
		END { exit !(regions && held == regions) }' "$dir/report.txt"
}

begin_hiccups() {
	for name in $(setting name); do
		fault pause "$name" --for 150ms &
		sleep "$(awk "BEGIN { print 1.5 * $third / ${#admins[@]} }")"
	done
	for pid in $(jobs -p); do wait "$pid"; done
}

judge_hiccups() { grep -q ' failed=0 ' "$dir/report.txt"; }

begin_memory() {
	sleep "$third"
	for i in "${!admins[@]}"; do kibibytes "${pids[i]}" VmHWM; done >"$dir/peaks.txt"
}

judge_memory() {
	local earlier peak missed=0
	mapfile -t earlier <"$dir/peaks.txt"
	for i in "${!admins[@]}"; do
		peak=$(kibibytes "${pids[i]}" VmHWM) || return
		echo "${names[i]}: at most $((earlier[i] >> 10)) MiB in the first two thirds, and $((peak >> 10)) in all"
		((peak << 10 <= bound && 100 * peak < 105 * earlier[i])) || missed=1
	done
	((!missed)) && judge_hiccups
}

# A node sizes itself by the cores that it starts on. Its name is its last argument.
cat >"$dir/pinned" <<END
#!/usr/bin/env bash
$(declare -p cores dir && declare -f take setting confine)
for name in \$(setting name); do
	take $each
	[[ \$name != "\${!#}" ]] || break
done
if [[ \$1 == serve ]]; then
	[[ -z "$groups" ]] || confine "$groups-\$name" || exit
	set -- "\${@:1:\$#-2}" ${MEMORY:+--memory $MEMORY} "\${@: -2}"
fi
exec taskset -c "\$taken" "$(realpath "${BINARY:-$perch}")" "\$@"
END
chmod +x "$dir/pinned"

# shellcheck disable=SC2086 # These are several words.
"$perch" dev --binary "$dir/pinned" --dir "$dir/dev" --port 0 ${DEV:---max-clock-offset 1ms} >"$dir/dev.txt" 2>&1 &
dev=$!
await "$dev" "$dir/dev.txt" '^Ready'
mapfile -t names < <(setting name)
mapfile -t admins < <(setting admin)
pids=()
for name in "${names[@]}"; do
	pids+=("$(pgrep -P "$dev" -f -- "--node $name\$")")
	take "$each"
done
take "${NETWORK_CORES:-4}"
taskset -a -p -c "$taken" "$dev" >/dev/null

take "${#cores[@]}"
generator=("$perch" bench --once)
[[ -z ${GENERATOR:-} ]] || generator=("$GENERATOR")
taskset -c "$taken" "${generator[@]}" --config "$dir/dev/cluster.toml" --keys 5000000 --reads 100000 --writes 275000 \
	--warm-up "${third}s" --duration "${duration}s" "$@" >"$dir/report.txt" 2>"$dir/bench.txt" &
bench=$!
await "$bench" "$dir/bench.txt" '^loaded in'
names+=(network generator)
pids+=("$dev" "$bench")

sleep $((2 * third))
before=()
read=()
written=()
for pid in "${pids[@]}"; do
	before+=("$(ticks "$pid")")
	read+=("$(disk "$pid" read)")
	written+=("$(disk "$pid" write)")
done
if [[ -n ${FAULT:-} ]]; then
	# shellcheck disable=SC2086
	fault $FAULT &
fi
if [[ -n $CHECK ]]; then
	"begin_$CHECK" &
	begun=$!
fi
if [[ -n ${PROFILES:-} ]]; then
	for i in "${!admins[@]}"; do
		curl -sS -o "$PROFILES/${names[i]}.prof" "http://${admins[i]}/debug/pprof/profile?seconds=$third" &
	done
fi
sleep "$third"
for i in "${!pids[@]}"; do
	awk -v name="${names[i]}" -v ticks=$(($(ticks "${pids[i]}") - before[i])) -v all=$((third * $(getconf CLK_TCK))) \
		'/VmRSS/ { printf "%s: %.2f cores, %d MiB, ", name, ticks / all, $2 / 1024 }' "/proc/${pids[i]}/status"
	echo "disk $((($(disk "${pids[i]}" read) - read[i]) / third >> 20)) MiB/s read," \
		"$((($(disk "${pids[i]}" write) - written[i]) / third >> 20)) written"
done >"$dir/usage.txt"

status=0
wait "$bench" || status=$?
[[ -z ${PROFILES:-} ]] || cp "$dir"/dev/*.log "$PROFILES"
cat "$dir/report.txt" "$dir/usage.txt"
((status == 0)) || tail -1 "$dir/bench.txt" >&2
if [[ -n $CHECK ]]; then
	wait "$begun" && "judge_$CHECK" || status=1
	((status == 0)) && echo "HELD $CHECK" || echo "MISSED $CHECK"
fi
exit "$status"
