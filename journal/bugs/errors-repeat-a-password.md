# A password in an endpoint was repeated

**How it showed.** An error of S3 quoted its endpoint, a syntax error quoted its line of the settings, and `--help` showed `TENSORKEEL_ETCD_ENDPOINTS`. Each could hold a password.

**Found by.** An independent check of the promises.

**Cause.** Only well-formed endpoints of etcd were looked at for one.

**Fix.** An endpoint of S3 or a source with an `@` before its host is refused, an error in the settings that has one gives only the line's number, and the help hides that variable's value.

**Test.** `a_password_in_an_endpoint_is_repeated_by_no_error_and_no_help`.

**Cost.** An endpoint of S3 can no longer name a user.
