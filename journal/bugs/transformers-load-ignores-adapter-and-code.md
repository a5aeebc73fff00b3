# `load` left out a folder's adapter and its code

**How it showed.** A folder had a whole model and a PEFT adapter. `from_pretrained` applies that, and `load` gave the base model without a word. With `trust_remote_code=True` it took the built-in class of the name that the folder's own has. Logits were off by 5 and by 7.

**Found by.** An independent tester of the clients.

**Cause.** `load` gives the tensors to a built-in class, and names no folder. So nothing looks for an adapter or reads `auto_map`.

**Fix.** Both are refused with `ValueError`.

**Test.** `test_transformers_does_not_leave_out_an_adapter_that_the_folder_has` and `test_transformers_does_not_pass_over_code_that_it_was_told_to_trust`.

**Cost.** Such a folder must be published with its adapter merged, or in a subfolder. Leave out `trust_remote_code` to get the built-in class.
