# A bare `@` in a webhook's password sent the alerts to another host

**Found by.** An independent model tester (`webhook_at_in_password`). With `http://noc:first@second@host/alerts`, the alert went to `second`.

**Cause.** Boost.URL 1.81 ends the authority at the first character that cannot go on a host or a port, and takes the rest for a path, even without a slash. The [earlier test](webhook-url.md) of a second `@` passed only because its port was not a number.

**Fix.** A path must be empty or begin with a slash. That also catches `http://noc:12x/y@host`.

**What stays.** `http://noc:123/y@host` is a valid URL for the host `noc`. Refusing every `@` in a path would refuse real receivers' URLs. The planner's log names the host that it posts to.

**Other conventions** that the posts lacked, now in `WebhookClient`:

| convention | before | now |
|---|---|---|
| `User-Agent`, `Accept` | None, which firewalls often refuse. | Sent. |
| `Host` | With a default port if the URL had one. | Without. |
| `Retry-After` | Ignored: the next post came after 0.25 s. | Seconds or a date, up to ten minutes. |
| 307, 308 | Tried again for ever. | Followed within the origin, or to `https` on the same host. |
| other redirects | Tried again, and only the status was logged. | The log names the origin that it leads to. |

Ordinary clients follow a 301, 302 or 303 with a GET, which drops the event. Posting again is no better: a 302 often leads to a login page, whose 200 would count as delivery. A redirect to another host would hand events to a party that the operator never named.
Proxies are not supported, and the manual says so.

**Tests.** `Config.RefusesValuesOfTheWrongKindOrSize`, `WebhookUrlTest`, `RetryAfterTest`, and `ConventionsTest` in `webhook_test.py`. `protocol_fuzz` takes URLs, `Location` and `Retry-After`.

Fuzzing with Boost.URL compiled from its source tripped one of its own assertions, on a scheme followed by a backquote. Debian's library has no assertions, and without them 780,000 inputs showed no fault under the address sanitizer.
