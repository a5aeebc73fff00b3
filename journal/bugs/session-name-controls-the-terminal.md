# A session's name controlled the operator's terminal

**How it showed.** `tensorkeel sessions` passed on a name that set the clipboard and forged a line.

**Found by.** The independent audit of security.

**Cause.** Names come from requests, and were printed as they were.

**Fix.** Control characters are spelt out in tables, reports and errors.

**Test.** `a_session_s_name_cannot_control_the_operator_s_terminal`.

**Cost.** None.
