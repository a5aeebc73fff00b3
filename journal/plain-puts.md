# A put is a plain fact

## The word to every owner

Since e37d198c each put told the owners of all its keys, and waited for the slowest: 100 ms, or 500 if it followed nothing known.
On 48 hosts a turn by keys took 30, 39 and 83 messages for 10, 16 and 64 new blocks, where a session's takes 13 to 15.

It bought two things for puts that overlap and begin at different keys. A query that runs from one into the other was found at once, and not within a second.
And a free left all of a put that another had run into, and not only the keys that both had named. No adapter needs either.

Now a put tells only the owner of its first key, and waits 20 ms at most. Each further chunk of a put costs one message, for which nobody waits: without that, a host that had the first chunk through a branch missed the second.
The story `puts` holds the count at two sizes: 13 and 14 messages on 24 hosts.
