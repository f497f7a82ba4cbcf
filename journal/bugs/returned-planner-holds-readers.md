# A planner that was back from a long cut held up its readers (fixed)

**Found by** `faults run zones-full`, at three runnable processes to a core. A zone returned after 25 s. The watcher that changes planners then got heartbeats but no result for 5.6 s,
and 115 results reached it late, by up to 2.8 s. The other two watchers had them on time.

**Cause,** as read from the code. A planner takes readers again as soon as one call to the store succeeds. A reader that is ahead of its feed then waits until the feed has fetched all that it missed.
With a third of the queries and a fifth of the switches, six returns took 0.2 s at most from opening a stream to its first result. So the delay was not seen a second time.

**Fix.** After three beats without the store, the feed notes the revision that it has to reach. Until it has, a reader that resumes ahead of it gets 503, and moves on.

| option | why not |
|---|---|
| Always refuse a reader that is ahead | Each planner's feed is a moment ahead of another's all the time. |
| Have such a reader read the store itself, once a beat | It was built first. The next run still had a gap of 2.5 s and three late results: a pass takes about seven calls, after the wait for a beat. |

**Test.** `SubscriptionTest.APlannerThatIsBackKnowsThatItWouldKeepAReaderWaiting`.
