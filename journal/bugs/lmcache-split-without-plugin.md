# An engine without the plugin got another rank's pages through LMCache

**How it showed.** Its ranks had different servers, which had `weights` and `no_lora`. A second engine had a hit, and gave wrong tokens.

**Found by.** An independent tester (a model).

**Cause.** Only the plugin can see [such a split](lmcache-servers-mix-ranks.md). An adapter from before that fix also ignored the plugin's word for it.

**Fix.** `no_lora` is gone, so the adapter takes nothing from an engine without the plugin. A split engine's name no longer has our mark, so earlier adapters refuse it too, unless they have `no_lora`.

**Test.** `test_what_an_engine_has_not_told_its_server_must_come_from_the_options` and `test_the_name_covers_the_maximum_length_and_how_pictures_are_prepared`. No earlier adapter was run.

**Cost.** Engines without the plugin have only LMCache's own memory.
