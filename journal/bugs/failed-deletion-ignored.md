# A failed deletion left doubled records

**Found by** a model's review of the design.

**How it showed.** By the code, records with transit stayed and answered if the disk refused to cut their file.

**Cause.** The errors of reading and cutting were ignored.

**Fix.** A verdict stays in memory until the files have it, and readers apply it meanwhile.

**Cost.** It is lost if the process ends before its disk works again.

**Test.** `JudgeTest.AVerdictHoldsThoughTheDiskRefusesIt`.
