"""A way to a planner on which connections can fall silent, as when a firewall forgets them."""

import contextlib
import socket
import socketserver
import threading
from select import select


class Link:
    def __init__(self, planner: str) -> None:
        host, port = planner.rsplit(":", 1)
        self._planner = (host, int(port))
        self._event_streams: set[socket.socket] = set()
        self._silent: set[socket.socket] = set()
        carry = self._carry

        class Handler(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                with contextlib.suppress(OSError):
                    carry(self.request)

        self._server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler, False)
        self._server.daemon_threads = True
        self._server.request_queue_size = 64
        self._server.server_bind()
        self._server.server_activate()
        self.address = f"127.0.0.1:{self._server.server_address[1]}"
        threading.Thread(target=self._server.serve_forever, daemon=True).start()

    def silence_event_streams(self) -> None:
        """Those that are open now carry nothing more, and are not closed."""
        self._silent = self._event_streams.copy()

    def close(self) -> None:
        self._server.shutdown()
        self._server.server_close()

    def _carry(self, client: socket.socket) -> None:
        with socket.create_connection(self._planner) as planner:
            while True:
                source = select([client, planner], [], [])[0][0]
                data = source.recv(1 << 16)
                if not data:
                    return
                if data.startswith(b"GET /v1/events"):
                    self._event_streams.add(client)
                if client not in self._silent:
                    (planner if source is client else client).sendall(data)
