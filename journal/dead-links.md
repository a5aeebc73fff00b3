# Dead links between two hosts

**Problem.** On 100 and on 400 machines, Harbor's load failed in its set-up. The network had lost the links between some pairs. A shard changes hands only when its
*backups* lose the owner, so a host that alone could not reach an owner got `Unavailable` for as long as that lasted.

## The way around (reasoned; only the last was built)

1. Send a directory request by way of a backup. It covers requests and their replies, but not notices, fetches or moves, and it changes the protocol.
2. Wrap any small message in another, for a third member to pass on. The order of messages and the report of their loss would have to be built again across three
   links, the third member would read them, and a large fetch would still fail.
3. Have a third member join two TCP connections, and greet the peer through it as usual. Serials, `Down` and TLS are from end to end and stay as they are,
   nothing above the transport changes, and a stream of runs can take the same way. It costs the helper two threads for each connection, of at most 128.

Feeds of weights first took no detour, since they have other sources and would use the helper's link; they only gave up on a connect after 1.5 s instead of 4 s. On 300 machines
43 feeds then failed, each costing a host its place in the line, and the rollout took 2.75 times the floor. Now a stream whose connect hangs asks the ring neighbours of both ends. The
next rollout took 1.18 times, though on a network with fewer dead links. Saves take no detour.

**Was it our doing?** No: with no node running, 40 small UDP packets a second from each of 400 machines left 1,143 pairs dead. At 25 and 100 they left none.

## Noticing

A link has no timer, and most messages are replies, to which nothing comes back. Pinging after silence would have doubled the messages of Harbor's load. So the evidence is
TCP's: a connect that has hung for 240 ms, or bytes in flight and no acknowledgement for three sweeps of 80 ms. That costs one `getsockopt` for each link that was used in a sweep.
A paused peer's kernel acknowledges and a dead one's refuses, so both are noticed exactly as before. The same fact hides a paused *helper*, which is therefore pinged.

The old link is dropped only when a helper has reached the peer. A dial that is overtaken by a detour loses nothing. The direct way is tried again after 1, 2, 4, 8 and then every 16 s.

**Measured** on 25 machines under Harbor's load, with the network itself cutting nine pairs for 8 s, and later nine others one way: no turn spent over 625 ms in
the layer, and none missed a block.

## What went wrong

- The first sweep stopped watching a link when *something* had been acknowledged lately. A delayed acknowledgement of an earlier message thus hid the loss of the last one for good.
  The test that drops real packets hung on it, and only with certificates, whose handshake leaves such an acknowledgement due.
- A fetch takes pings as proof that a source is merely slow. Over a detour they would have vouched for a stream that was still on the dead way, for 30 s. A reset now
  starts a source's transfers afresh (found by reading).
- Helpers were first the three members heard most recently. At 400 machines set-up still failed on 3 hosts, probably because in a quiet cluster those are always the same three, and the peer had lost
  most of its links. With the peer's ring neighbours and three at random added, it did not fail again. The price is that everybody asks a *dead* machine's neighbours.
- The replayers need a way around too. They first asked the next four hosts, which in that measurement were all on one side of the cut or the other, and a turn waited 7.8 s for its
  notice. Asking one at random at a time still left turns waiting 30 s at 400 machines. They now ask eight at once.
