# Behind nginx with its defaults, streams stood still

**It showed** with only `proxy_pass`: an alert came 7 to 17 s late, and `watch` could not connect.

**Cause.** nginx asks by HTTP/1.0, and holds an answer of unstated length until its buffer is full.

**Fix.** Each stream has the header `X-Accel-Buffering: no`. A line in the manual about `proxy_buffering off` would have left the default wrong. The test checks the header, and the fix was tried once with nginx 1.22.
