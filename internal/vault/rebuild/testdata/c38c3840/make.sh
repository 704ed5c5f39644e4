#!/bin/bash
# Wrote the files beside it, given a binary of c38c3840 in $PERCH. The key protects nothing else.
set -eu
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
cd "$work"
mkdir backups
cat >cluster.toml <<END
cluster = "old"
[[node]]
name = "a"
region = "near-a"
voter = true
client = "127.0.0.1:22000"
peer = "127.0.0.1:22001"
admin = "127.0.0.1:22002"
[backup]
to = "$work/backups"
every = "10s"
log_every = "2s"
$("$PERCH" backup key key)
END
"$PERCH" serve --config cluster.toml --node a --data a --memory 1GiB 2>a.log &
node=$!
"$PERCH" init --config cluster.toml
send() { redis-cli -p 22000 "$@"; }
fulls() { find backups -name '*-full-*' | wc -l; }
until [ "$(fulls)" -gt 0 ]; do sleep 0.1; done
send SET ban none
send HSET player name ann
send EVAL "return redis.call('INCR', KEYS[1])" 1 n
"$PERCH" backup --config cluster.toml before.perch
sleep 1
date -u +%FT%T.%3NZ >between
sleep 1
send FLUSHALL
count=$(fulls)
until [ "$(fulls)" -gt "$count" ]; do sleep 0.1; done
send SET ban cheating
"$PERCH" backup --config cluster.toml end.perch
sleep 3
kill "$node"
wait
cp -r backups key between before.perch end.perch "$here"
rm -r "$work"
