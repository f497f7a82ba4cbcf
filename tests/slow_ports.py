"""Delays both ways of every new connection to some ports, in the test's own network namespace."""

import asyncio
import contextlib
import subprocess
import threading
import time

SOURCE = "127.0.0.99"  # Of the relay's own connections, which are left alone.


class SlowPorts:
    def __init__(self, addresses):
        self.delays = dict.fromkeys(addresses, 0.0)  # Seconds, each way.
        loop = asyncio.new_event_loop()
        rules = [
            "add table ip slow",
            "add chain ip slow out { type nat hook output priority -100; }",
        ]
        for address in addresses:
            host, port = address.split(":")
            server = loop.run_until_complete(asyncio.start_server(self._relay(address), host, 0))
            relay = server.sockets[0].getsockname()[1]
            rules.append(
                f"add rule ip slow out ip saddr != {SOURCE} tcp dport {port} dnat to {host}:{relay}"
            )
        subprocess.run(["nft", "-f", "-"], input="\n".join(rules) + "\n", text=True, check=True)
        threading.Thread(target=loop.run_forever, daemon=True).start()

    def _relay(self, address):
        async def relay(near_in, near_out):
            with contextlib.closing(near_out), contextlib.suppress(OSError):
                far = await asyncio.open_connection(*address.split(":"), local_addr=(SOURCE, 0))
                await asyncio.gather(
                    self._carry(address, near_in, far[1]), self._carry(address, far[0], near_out)
                )

        return relay

    async def _carry(self, address, reader, writer):
        queue = asyncio.Queue()

        async def deliver():
            with contextlib.closing(writer):
                while item := await queue.get():
                    await asyncio.sleep(item[0] - time.monotonic())
                    if not writer.is_closing():
                        writer.write(item[1])

        delivering = asyncio.create_task(deliver())
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                queue.put_nowait((time.monotonic() + self.delays[address], data))
        queue.put_nowait(None)
        await delivering
