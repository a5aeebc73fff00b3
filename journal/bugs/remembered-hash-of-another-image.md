# A remembered hash could be another image's

**How it showed.** Two reproducibly built images, mounted in turn at one path, had one identity. So had two folders that differed in their index.

**Found by.** The independent audit of the engines' adapters.

**Cause.** A hash was remembered by path, inode, size and time of change, all of which an image's builder fixes. The index was not hashed.

**Fix.** A time in whole seconds is not trusted: nothing is remembered on a read-only file system, and on another, such as an overlay, only for this process. 64 samples of the file are part of each note's name. Indexes, processors, quantization settings and code are hashed too.

**Test.** `test_engine_identity.py::test_an_image_with_the_times_of_another_is_not_taken_for_it`.

**Cost.** Files with such times, also on a coarse file server, are hashed at each start. The option `weights` avoids that.
