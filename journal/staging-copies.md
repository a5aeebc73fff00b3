# Staging copies

Fetches with TLS and reads from the drives spent a quarter of their processor time on copying and clearing buffers.

| path | removed | left |
|---|---|---|
| TLS, sending | reading the arena through its file; a fresh, cleared buffer | two copies in rustls, and the kernel's |
| TLS, receiving | gathering records; a buffer of opened bytes | the kernel's, one in rustls, one into the hashed buffer, one into the arena |
| reading back | clearing each fragment's buffer; copying each frame before it is unpacked | the kernel's, and one into the arena |
| writing | clearing the holder's buffer | the kernel's two, and one into the drive's aligned buffer |
| a packed fetch | clearing each piece's buffer | |

rustls copies each record in and out. Only a record layer of our own, with keys taken from it, would avoid that, and that is not worth the risk.

On a fast link a pull of fragments now covers four full chunks instead of one, so the control thread hands over about a third as many jobs.

## Result

`bench/costs.py` on a quiet machine of 32 cores, three runs in turn. The figures are all nodes' CPU seconds for a GB, and include [cheaper packing](packing-fp8.md).

| | before | after | the aim |
|---|---|---|---|
| fetched with TLS | 1.74, 1.75, 1.80 | 1.29, 1.27, 1.26 | 0.65 |
| read back | 0.78, 0.85, 0.82 | 0.75, 0.67, 0.74 | 0.40 |
| of that, the four control threads | 0.068, 0.077, 0.070 | 0.051, 0.051, 0.056 | 0.005 |
| written | 1.41, 1.31, 1.50 | 1.45, 1.38, 1.42 | 0.55 |
| of that, the control threads | 0.09, 0.10, 0.12 | 0.12, 0.12, 0.12 | 0.005 |

**Every aim is missed, and writing gained nothing.** The aims came from a machine of 8 cores, on which TLS cost 0.96 before.
The control thread still hears of each chunk. A writer still packs and codes into fresh buffers, and a holder copies and hashes each fragment from cold memory.
