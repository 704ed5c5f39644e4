#!/bin/bash
# Wrote stopped.tar.gz for first-release, 580e070 and 9c4e987: their folders.tar.gz, after a restart and then a clean stop.
# Give it a release, and a binary built from that release in $PERCH.
set -eu
here=$(cd "$(dirname "$0")/$1" && pwd)
work=$(mktemp -d)
cd "$work"
tar -xzf "$here/folders.tar.gz"
echo "cluster = '$1'" >cluster.toml
port=22000
for n in a b c; do
	printf '[[node]]\nname="%s"\nregion="near-%s"\nvoter=true\n' $n $n
	for use in client peer admin; do echo "$use = '127.0.0.1:$((port++))'"; done
done >>cluster.toml
nodes=()
for n in a b c; do
	"$PERCH" serve --config cluster.toml --node $n --data $n --memory 1GiB 2>$n.log &
	nodes+=($!)
done
sleep 8
"$PERCH" status --config cluster.toml
kill "${nodes[@]}"
for node in "${nodes[@]}"; do wait "$node"; done
tar -czf "$here/stopped.tar.gz" --exclude RESERVE a b c
rm -r "$work"
