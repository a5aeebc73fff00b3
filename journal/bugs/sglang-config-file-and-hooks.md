# SGLang engines with another configuration file or with hooks shared their pages

**How it showed.** An engine with another `rope_theta` in `--decrypted-config-file`, or with `--forward-hooks`, had the namespace of a plain one. That got 640 cached tokens and gave a wrong answer.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The namespace lists settings, and lacked these.

**Fix.** The file counts by its contents, and is stamped before the load. Nothing tells what a hook's code does, so hooks are refused without `weights`, as is `--kt-weight-path`.
From a reading of SGLang's settings, the namespace also got the configuration's parser, the loader's options, two ways to prepare pictures, and the approximations that change a cache.
The first fix kept an engine from starting if the file was named within a repository, as an independent tester of the fix found. Such a file is now read from the download.

**Test.** `test_sglang_identity.py`, without engines.

**Cost.** Hooks need `weights` even if they only observe. The namespaces change once.
