"""A TCP proxy on loopback that delays requests, to give a local server the latency of a remote one."""

import asyncio
import sys
from contextlib import suppress
from pathlib import Path

from harness.process import Process, find_free_port


class LatencyProxy(Process):
    def __init__(self, target_port: int, delay_seconds: float, log_path: Path) -> None:
        self.port = find_free_port()
        arguments = map(str, (self.port, target_port, delay_seconds))
        environment = {"PYTHONPATH": str(Path(__file__).parent.parent)}
        super().__init__([sys.executable, "-m", __name__, *arguments], log_path, environment=environment)
        self.wait_for_port(self.port)


async def forward_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_seconds: float
) -> None:
    with suppress(OSError):
        while data := await reader.read(1 << 20):
            if delay_seconds:
                await asyncio.sleep(delay_seconds)
            writer.write(data)
            await writer.drain()
    writer.close()


async def run_proxy(port: int, target_port: int, delay_seconds: float) -> None:
    async def serve_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
        await asyncio.gather(
            forward_bytes(reader, target_writer, delay_seconds), forward_bytes(target_reader, writer, 0)
        )

    server = await asyncio.start_server(serve_client, "127.0.0.1", port, backlog=4096)
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(run_proxy(int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])))
