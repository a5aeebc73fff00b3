#!/bin/sh
# Stands in for the binary, and gives the node a data directory of 3 MiB that no other process sees.
for argument; do
    [ "$previous" = --data-dir ] && dir=$argument
    previous=$argument
done
mkdir -p "$dir"
exec unshare --map-root-user --mount \
    sh -c 'mount -t tmpfs -o size=3m small "$0" && exec "$TEST_BINARY" "$@"' "$dir" "$@"
