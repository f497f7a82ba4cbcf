# A receiver whose 200 broke HTTP's grammar got the first event for ever

**It showed** with the answers `HTTP/1.1 200`, with no reason, and with lines that end in a bare line feed. Each receiver got the first event eight times in 40 s, and no other. curl takes both as 200.

**Cause.** Beast's parser is strict by design, and any error before the header's end failed the request.

| option | verdict |
|---|---|
| Look at the first line once the parser has failed. | The parser does not always fail. If the header comes in pieces, it waits for a CRLF CRLF that never comes. It may also have consumed the first line. |
| Use libcurl for webhooks. | A second HTTP client, with its own pool, patience and TLS. |
| Read the header line by line first, and let Beast decide only whether the connection can be kept. | Chosen. Only requests that need just a status do this. |

A header that stops in the middle of a line is still no answer. One that lacks only its empty line is, if the receiver then hangs up.
