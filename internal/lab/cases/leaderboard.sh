#!/usr/bin/env bash
# Gives one sorted set of a million members 25,000 updates a second, while as many ranks are read, across five regions.
#
#	internal/lab/cases/leaderboard.sh PERCH [--keys MEMBERS] [--writes RATE] [--reads RATE]
#
# Run it from the repository's root. It needs Go, and takes the settings of writes.sh.
set -euo pipefail
perch=${1:?usage: leaderboard.sh PERCH [flags]}
shift
GENERATOR=$(mktemp)
export GENERATOR
trap 'rm -f "$GENERATOR"' EXIT
go build -o "$GENERATOR" ./internal/lab/cases/board
"$(dirname "$0")/writes.sh" "$perch" --keys 1000000 --writes 25000 --reads 25000 "$@"
