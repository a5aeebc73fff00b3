# Reloading and revoking certificates

## The problem

A node read its certificates once. Renewing took a rolling restart, and shutting out one leaked key took a new authority and three of them.

## Choices

| question | chosen | instead of | why |
|---|---|---|---|
| When to reload | Read the files twice a second | inotify, or SIGHUP | Kubernetes replaces a secret by moving a link, and sends no signal |
| Where revocations live | `ca.crl`, beside `ca.crt` | a record in etcd | The holder of a node's key can write to etcd, and could strike itself off the list. etcd reads the same file |
| Who checks the list | We do, by issuer and serial number | rustls | Open connections need our own check anyway. And both authorities of a replacement have one name, by which rustls picks the list |
| How connections end | A flag that all connections of one certificate share | a table of sockets | A stream leaves TLS after its greeting, and a second descriptor for each would keep it open |

A busy connection reads the flag at each system call. One task wakes the idle ones after a reload.

A reload verifies each peer's certificate again as of the time when it was first shown. With the present time, renewing one node after the
certificates had expired would have cut its links to all the others.

## What is left

etcd 3.4 checks its list only when it accepts a connection, so its members have to be restarted. tonic, our client of etcd, takes no list at all.
