# A folder with a copied marker was served with the published weights

**How it showed.** A trainer saved new weights, and copied a checkout's `*.json` beside them. SGLang served the checkout's version, at a start and at a switch.

**Found by.** An independent tester (a model).

**Cause.** `tensorkeel.json` alone made a folder a checkout, and no loader looked at the folder's own weights.

**Fix.** `open_weights`, through which all three loaders go, refuses a folder with a file of weights that is not the version's, byte for byte. A namespace already covered such files.

**Test.** `test_a_checkouts_marker_does_not_hide_a_folders_own_weights`.

**Cost.** Each load reads the checkout's side files once more. A checkout into which an adapter or a trainer's state was saved is refused too.

**Wrong guesses.** None.
