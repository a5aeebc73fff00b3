# A folder that engines load could not be published

**How it showed.** `._model.safetensors`, or Git LFS's pointer in `original/`, failed the publish.

**Found by.** An independent tester (a model).

**Cause.** Every file with that suffix had to have a valid header.

**Fix.** Folders and S3 prefixes are listed without the first, and without pointers in subfolders if there are weights at the top.

**Test.** `test_a_folder_is_published_without_what_only_has_the_name_of_weights`.

**Cost.** A pointer for a subfolder that an engine does need is noticed only at the load.
