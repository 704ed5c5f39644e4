# shellcheck shell=bash
# What the scripts in this folder share.

cores=()
for range in $(awk '/Cpus_allowed_list/ { gsub(",", " ", $2); print $2 }' /proc/self/status); do
	mapfile -t -O "${#cores[@]}" cores < <(seq "${range%-*}" "${range#*-}")
done

# take sets $taken to the next few cores. The last core is shared by all who come too late.
take() {
	local IFS=,
	taken="${cores[*]:0:$1}"
	cores=("${cores[@]:$1 < ${#cores[@]} ? $1 : ${#cores[@]} - 1}")
}

await() { # pid file text
	until grep -q "$3" "$2"; do
		kill -0 "$1" 2>/dev/null || { cat "$2" >&2 && exit 1; }
		sleep 0.1
	done
}

ticks() { awk '{ print $14 + $15 }' "/proc/$1/stat"; }
disk() { awk -v field="$2_bytes:" '$1 == field { print $2 }' "/proc/$1/io"; }

# confine moves this process into a new cgroup, of either version.
confine() { # folder
	mkdir -p "$1"
	local file=$1/memory.max
	[[ -e $file ]] || file=$1/memory.limit_in_bytes
	echo "${LIMIT:?}" >"$file" && echo $$ >"$1/cgroup.procs"
}
