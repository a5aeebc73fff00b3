# A name for SGLang's weights hid the model's configuration

**How it showed.** Two engines with one `weights` option, one of them with YaRN, took each other's pages.

**Found by.** An independent tester (a model).

**Cause.** The configuration was in the namespace only through the hash of the folder. Settings were in it only if a list had them.

**Fix.** The namespace has the configuration in effect, the folder's other settings files, and every setting and variable that `sglang_settings.py` does not list as harmless.

**Test.** `test_a_name_for_the_weights_does_not_stand_for_the_configuration`. `test_sglang_settings.py` fails for a name that is in neither class.

**Cost.** Engines that differ in a setting of doubtful effect, such as the experts' kernel, no longer share. Nor do two versions of transformers.
