# A test of the store's quota failed on a busy machine

**Found by** a fixer, in a run at idle priority. With 14 copies on two cores, `ResultsLeaveRoomForTheWritesThatDeleteThem` failed about every third time.

**Cause.** The test fills the store until a write is refused, and took that to mean "crowded". Under load the writes outrun etcd's figure for its size, and the alarm refuses first.
The guard's cure for the alarm then makes room earlier than the test expects. The system was right on both paths.

**What failed.** Forcing etcd to write its file before each write made the alarm rare, but not impossible. Leaving the cure out of the one assertion did not help alone:
after a defragmentation the store may not be crowded at all.

**Fix.** The test fills until writes are refused and the store is marked as crowded, and makes no room before that assertion. It passed 42 times of 42 under the same load, 17 of them through the alarm.
