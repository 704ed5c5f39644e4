# shellcheck shell=bash
# What the scripts for voters with shares have in common. They set $perch and $dir.

source "$(dirname "$0")/common.sh"
declare -A pids ports
port=27300

describe() { # cluster regions shares: in each region, the first share is the voter's
	printf 'cluster="%s"\nlog_max_size="16MiB"\n' "$1" >"$dir/$1.toml"
	for region in $2; do
		for i in $(seq "$3"); do
			ports[$1-$region$i]=$((port += 3))
			printf '[[node]]\nname="%s"\nregion="%s"\nvoter=%s\nshare="%d/%d"\nclient="127.0.0.1:%d"\npeer="127.0.0.1:%d"\nadmin="127.0.0.1:%d"\n' \
				"$region$i" "$region" "$([ "$i" = 1 ] && echo true || echo false)" "$i" "$3" $port $((port + 1)) $((port + 2)) >>"$dir/$1.toml"
		done
	done
}

start() { # cluster nodes
	for node in "${@:2}"; do
		mv "$dir/$1-$node.log" "$dir/$1-$node.$SECONDS.log" 2>/dev/null || true
		: >"$dir/$1-$node.log"
		"$perch" serve --config "$dir/$1.toml" --node "$node" --data "$dir/$1-$node" --memory "${MEMORY:-512MiB}" --log-retention 64MiB >"$dir/$1-$node.log" 2>&1 &
		pids[$1-$node]=$!
		await $! "$dir/$1-$node.log" msg=started
	done
}

crash() { # cluster nodes
	for node in "${@:2}"; do
		kill -9 "${pids[$1-$node]}"
		wait "${pids[$1-$node]}" 2>/dev/null || true
	done
}

empty() { # cluster nodes
	crash "$@"
	for node in "${@:2}"; do find "${dir:?}/$1-$node" -mindepth 1 -delete; done
}

timed() { # title command
	local began=$EPOCHREALTIME
	"${@:2}" >"$dir/out" 2>&1 || { cat "$dir/out" && exit 1; }
	awk -v what="$1" "BEGIN { printf \"%s: %.1f s\n\", what, $EPOCHREALTIME - $began }"
}

dump() { # node name: writes its strings, and prints their number and checksum
	local cli=(redis-cli -p "${ports[$1]}")
	"${cli[@]}" --scan >"$dir/keys"
	[ "$("${cli[@]}" dbsize)" = "$(wc -l <"$dir/keys")" ] || echo "DBSIZE differs from SCAN" >&2
	xargs -d '\n' -n 2000 -P 1 "${cli[@]}" mget <"$dir/keys" | paste "$dir/keys" - >"$dir/$2"
	echo "$(wc -l <"$dir/$2") keys, $(cksum <"$dir/$2")"
}
