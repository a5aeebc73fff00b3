# An engine could take the name `latest` for ever

**How it showed.** A user who may not set aliases published a version called `latest`. Default loads got it, and after its deletion nobody could make the alias.

**Found by.** The independent audit of security.

**Cause.** A version's name is spent for ever, and this one was not reserved.

**Fix.** No new version can have that name.

**Test.** `no_version_can_take_the_name_of_the_default_alias`.

**Cost.** Such a publish is a `Conflict`. A model that has spent the name already does not get it back.
