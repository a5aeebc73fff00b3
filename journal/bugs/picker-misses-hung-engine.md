# The picker kept sending turns to a hung engine

**How it showed.** With the file of endpoints changing every 2 s, turns still went to an engine 20 s after it had hung.

**Found by.** The independent audit of racks, readiness, policies and the picker.

**Cause.** Each change ended all scrapers, before their timeout of 5 s.

**Fix.** There is one scraper for each address. Only those of new and removed addresses start or end.

**Test.** `a_hung_engine_is_left_out_although_the_file_keeps_changing`.

**Cost.** None.
