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
