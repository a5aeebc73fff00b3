# A crash just after a publish freed its name

**How it showed.** All hosts crashed within 0.3 s of a publish, and etcd was restored with the publisher's host away. The name took other contents.

**Found by.** An independent tester (a model).

**Cause.** A restore lets one host stay away, because two should know each name. A publish waited only for its own node's watermark.

**Fix.** The publisher's node and the holders append the name to `watermark.names`, which needs no etcd. The panel of witnesses stands in for them. The publish is `Unconfirmed` unless two have it within about 20 s.

**Test.** `a_name_outlasts_a_crash_just_after_its_publish_and_the_loss_of_the_publishers_host`.

**Cost.** Each publish waits for two more disks, and leaves about 100 bytes on each for ever.

**Wrong guesses.** That a holder could read the name from etcd. One that is cut off from etcd must still serve a publish.

**Left.** Always to require two disks refused publishes beside two failing ones, which two tests forbid. So one is enough if all the others answer that they fail. Its loss is then a case of `etcd-rollback-without-witness`.
