#!/bin/sh
# Stands in for the binary, and makes the node's data directory read-only for it alone.
for argument; do
    [ "$previous" = --data-dir ] && dir=$argument
    previous=$argument
done
exec unshare --map-root-user --mount \
    sh -c 'mount -o bind,ro "$0" "$0" && exec "$TEST_BINARY" "$@"' "$dir" "$@"
