# Tensors by name, and several writers of one version

**Problem.** `publish` refused a `state_dict`. Of four ranks that published their own shards, three got `Conflict`, and the fourth saved a version with one shard of four.

## Where the parts are joined

An upload is named by its manifest from its first write, and every placement group holds that manifest. So either the manifest comes first, or those rules change.

| option | why not |
|---|---|
| Each part is an upload of its own, and a version lists them | Repair, drains, deletion, backups and loads would all have to learn of it |
| Each part is a hidden version, and the last writer publishes their union | Every shard is verified again, and a crashed trainer leaves saved versions to collect |
| The writers put their lists into etcd | A list can exceed a request, and those of dead attempts would need clearing |
| The trainer gathers the hashes itself | It ties the call to one framework's collectives |
| **The writers meet on one node, which keeps nothing for long** | Chosen. Nothing new is stored. The cost is that nobody saves before the slowest has hashed |

After the meeting each writer runs the ordinary publish on the same upload, for its share of the blobs, with placement groups whose numbers no other writer uses. The commit is the same transaction, so the argument for promise 1 is unchanged.
The options were weighed by reasoning, and only this one was built.

These holes were found while designing it:

- The meeting's node may die when only some writers have the answer. So all repeat their parts until they end.
- A writer may repeat an unconfirmed call after the others have gone. It then takes the manifest from a holder, and checks its own part against it.
- A node serves 16 publishers at once, so 17 writers there would wait for each other for ever. A writer has a seat only while it saves.
- A writer that is done would time out while another sends one large shard. The repeats carry each writer's bytes, and any advance renews all timeouts.
- A writer that leaves after saving its share cannot stop the commit. So its failure is `Unconfirmed`, never `Unavailable`.

## One shard for each tensor

| option | trouble |
|---|---|
| One file for each writer | The digest depends on the number of writers. One changed tensor sends the file again, and two ranks' slices under one name go unnoticed |
| **One file for each tensor** | Chosen. A version has at most 16,384 tensors, each costs an fsync on two hosts, and tied tensors are stored twice |

The header is a buffer of its own, so a tensor on the host is not copied to be serialised. NumPy's arrays stay files, as release 0.1.0 documents.
transformers finds shards only through an index, which no single writer could make, so its loader derives one from the names. It would prefer a `model.safetensors` that came along with the configuration, and load old weights. Such a version is now refused.

**Tests.** The stories in `writers`, `test_writers_give_tensors_and_files_by_name`, and three in `engines/tests/test_loaders.py`.

**Left.** No large publish was timed. Two writers that have each given up on a holder of the other both wait until their timeouts, and a repeat then finishes.
