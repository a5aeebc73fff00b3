# Settings as people type them

`link_rate = "100Gb"` was read as 100 GB a second, eight times the card. `100Gbit` was refused. `~/cache` and
`s3://bucket/cold` made folders called `~` and `s3:`, and `doctor` passed both.

## Rates

| option | |
|---|---|
| `Gb` is bits | Right by the standard, but silently divides by eight the rate of whoever wrote `200Mb` for bytes |
| `Gb` is refused, and the error gives both spellings | Chosen. `Gbit`, `Gbps` and `Gb/s` are bits |

Sizes still take `300Gb` for bytes, since nobody sizes memory in bits. One function reads the rates of the node, `up`, `bench` and `LocalCluster`.

## Paths

Every path among the settings goes through one check. It expands `~`, and refuses a URL, `~user` and a leading `$`.
`--cache-dirs "/a, /b"` had the same fault: the space made the second path relative.

## A rail with port 0

It looked like a mistake to refuse. But a node tells its peers the ports that it has bound, in each stream's handshake, so port 0 works.
The replayer's clusters with several links rely on it. It stays.
