# The page misled about attacks in nine ways

**Found by** a model tester who used release 0.7.0's page in Chromium.

| what it showed | cause | now |
|---|---|---|
| The graph of an attack on a query with `every 10m` began after the attack. | A long window has the number of its end. | It covers the whole window, and as much on each side. |
| A chosen time left out such a query's attacks. | It asked for events by window, and the API covers long windows only for a time. | It asks by time. |
| A 75 s attack "lasted 10 min". | Nothing gave the window's length. | The list, the graph and the result give it. |
| `customer=customer_1` found `customer_10`, and no list said whose a query is. | Filters searched text. | A label with `=` must be whole, and lists show labels. |
| Digits of firing alerts were cut off at 1280 by 800. | A long name could not wrap. | It wraps. |
| Of many victims, Live could show the smallest. "And 11 more" counted events. | It took the newest. | It takes the largest, and says "events". |
| A mistyped query had "No alert fired". | | It says that no such query runs. |
| A certain attack was "suspected" if a switch died later, and a peak so far looked final. | Only the latest event counted. | A certain event decides, and such a peak has `≥`. |
| The bounds of `0.0.0.0/0` read like an attack. | | A note says that they hold only for a row. |

**Tests.** Eight tests in `web_doubt_test.py`, which all failed on the older page.
