# A receipt for saved weights could be forged on the wire

**Seen:** with `--certs` alone, a proxy without any key answered orders to keep weights with a receipt. Two holders were drained in turn, and both deleted their files.

**Found by.** The independent audit of security.

**Cause:** a stream leaves TLS after its greeting, and orders, receipts and pings travelled on streams.

**Fix:** the caller of a `Service::Saves` stream offers only the encrypted ALPN protocol, which every callee accepts and nobody on the path can alter.

**Tests:** `orders_and_receipts_for_saved_weights_never_leave_tls`.

**Cost:** speed. With certificates, the bytes of a publish or a repair are encrypted too, and never go by RDMA. `docs/security.md` puts encrypted payloads at 1.15 s of CPU a GB instead of 0.36; saves were not measured apart. Rollouts are as before.
