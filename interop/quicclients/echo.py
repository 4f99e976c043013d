"""Sends streams to the echo server with aioquic, and changes its keys and connection ID between rounds.

Usage: echo.py HOST:PORT ALPN CIPHER_SUITE
"""

import asyncio
import collections
import os
import ssl
import sys

from aioquic.asyncio import QuicConnectionProtocol, connect
from aioquic.h3.connection import H3Connection
from aioquic.h3.events import HeadersReceived
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.events import ConnectionTerminated, StreamDataReceived
from aioquic.tls import CipherSuite

ROUND_COUNT = 12
STREAMS_PER_ROUND = 10
LONG_STREAM_BYTES = 1_500_000
TIMEOUT_SECONDS = 90


class EchoClient(QuicConnectionProtocol):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.http = None
        self.session_id = None
        self.received = {}
        self.results = collections.defaultdict(self._loop.create_future)

    def quic_event_received(self, event):
        if isinstance(event, ConnectionTerminated):
            print(event)
        elif isinstance(event, StreamDataReceived) and event.stream_id in self.received:
            self.received[event.stream_id] += event.data
            if event.end_stream and not self.results[event.stream_id].done():
                self.results[event.stream_id].set_result(self.received[event.stream_id])
        elif self.http:
            for response in self.http.handle_event(event):
                if isinstance(response, HeadersReceived):
                    self.results[response.stream_id].set_result(dict(response.headers)[b":status"])

    async def start_session(self):
        self.http = H3Connection(self._quic, enable_webtransport=True)
        self.session_id = self._quic.get_next_available_stream_id()
        fields = {b":method": b"CONNECT", b":protocol": b"webtransport", b":scheme": b"https", b":authority": b"echo", b":path": b"/"}
        self.http.send_headers(self.session_id, list(fields.items()))
        self.transmit()
        assert await self.results[self.session_id] == b"200"

    async def check_echo(self, byte_count):
        stream_id = self.http.create_webtransport_stream(self.session_id) if self.http else self._quic.get_next_available_stream_id()
        expected, self.received[stream_id] = os.urandom(byte_count), bytearray()
        self._quic.send_stream_data(stream_id, expected, end_stream=True)
        self.transmit()
        assert await self.results[stream_id] == expected, f"stream {stream_id} has other data"


async def run_echo(address, alpn, cipher_suite):
    host, port = address.split(":")
    configuration = QuicConfiguration(
        alpn_protocols=[alpn], cipher_suites=[CipherSuite[cipher_suite]], verify_mode=ssl.CERT_NONE, max_datagram_frame_size=1200
    )
    async with connect(host, int(port), configuration=configuration, create_protocol=EchoClient) as client:
        if alpn == "h3":
            await client.start_session()
        for round_index in range(ROUND_COUNT):
            await asyncio.gather(*(client.check_echo(1 + 700 * round_index) for _ in range(STREAMS_PER_ROUND)))
            client.request_key_update()
            client.change_connection_id()
        await client.check_echo(LONG_STREAM_BYTES)


asyncio.run(asyncio.wait_for(run_echo(*sys.argv[1:]), TIMEOUT_SECONDS))
