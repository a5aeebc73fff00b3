# Models that differ in a function share their blocks

**How it showed.** A class of the caller's applies `self.steer` to its embeddings. The model with `torch.neg` was answered from the blocks of the one with `torch.abs`.

**Found by.** Its author, by reading, after [strings and lists](strings-and-lists-share-a-namespace.md) were covered.

**Cause.** `_attributes` leaves out functions, NumPy arrays and other objects. Within a collection they are known only by their class.

**Fix.** None yet, and none was tried. A closure or an arbitrary object has no name that holds across processes. To share nothing beside one would also stop models that only keep a tokenizer or a logger.

**Test.** `known_issues/function-attribute-shares-a-namespace.py`.

**Cost.** None.

**Wrong guesses.** None.
