#!/bin/bash
# Makes returned.tar.gz in an empty folder, given a binary of 4277865. That release removes c from
# four voters, and adds it again at another address while d is down.
set -e
perch=$1
declare -A pids ports=([a]=1 [b]=2 [c]=3 [d]=4)

describe() {
	echo 'cluster = "4277865"'
	for name; do
		printf '[[node]]\nname = "%s"\nregion = "near-%s"\nvoter = true\n' "$name" "$name"
		printf '%s = "127.0.0.1:%s%s"\n' client 640 "${ports[$name]}" peer 740 "${ports[$name]}" admin 840 "${ports[$name]}"
	done
} >cluster.toml

run() { "$perch" "$@" --config cluster.toml; }

start() {
	for name; do
		"$perch" serve --config cluster.toml --node "$name" --data "$name" --memory 1GiB >>"$name.log" 2>&1 &
		pids[$name]=$!
	done
}

stop() {
	sleep 3
	for name; do kill "${pids[$name]}"; done
	for name; do wait "${pids[$name]}"; done
}

describe a b c
start a b c
sleep 2
run init
describe a b c d
start d
run member add d
redis-cli -p 6401 set before 1

run member remove c
stop d
rm -r c
ports[c]=5
describe a b c d
start c
run member add c
sleep 3
redis-cli -p 6405 set after 2
stop a b c
tar --exclude=RESERVE --exclude=LOCK --owner=0 --group=0 -czf returned.tar.gz a b c d
