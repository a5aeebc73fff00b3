# A source in S3 gave stray shards

**How it showed.** `.git/config` was published, and the marker of `onnx/` became an empty shard on which `checkout` failed.

**Found by.** The independent audit of saved weights.

**Cause.** The listing had no filter for hidden folders, and took only direct parents for folders.

**Fix.** Hidden folders are left out as the listing arrives, and the prefix and every ancestor count as folders. A listing that is too long
is refused rather than cut. The marker of an empty folder is listed like an empty file, so the store is asked whether each empty file exists.

**Test.** `a_prefix_gives_neither_hidden_folders_nor_the_markers_of_folders`, and `test_a_prefix_in_s3_is_saved` for an empty folder.

**Cost.** Such a prefix gives another version than before. Each empty file takes one more request.
