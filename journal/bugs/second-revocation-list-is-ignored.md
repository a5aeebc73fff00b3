# Only the first list in `ca.crl` counted

**How it showed.** With two authorities and a list for each, a holder that the second revoked was admitted without a warning.

**Found by.** The independent audit of security.

**Cause.** The file was read only to the end of its first list.

**Fix.** All lists are read, in PEM or DER, and a file with a damaged one is refused.

**Test.** `every_list_in_a_file_of_several_counts`.

**Cost.** None.
