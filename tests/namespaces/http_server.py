"""Serves DIRECTORY on port 80 of every address: http_server.py DIRECTORY.

GET /addresses returns the client's and the server's address. GET /stream/NAME sends random bytes
until DIRECTORY/stop exists, and saves them as DIRECTORY/NAME. PUT /NAME saves the request's body.
"""

import http.server
import os
import pathlib
import socket
import sys
import time


class Handler(http.server.SimpleHTTPRequestHandler):
    def do_GET(self):
        if self.path == "/addresses":
            self.send_success()
            addresses = f"{self.client_address[0]} {self.connection.getsockname()[0]}"
            self.wfile.write(addresses.replace("::ffff:", "").encode())
        elif self.path.startswith("/stream/"):
            self.send_success()
            with open(os.path.basename(self.path), "wb", buffering=0) as copy:
                while not pathlib.Path("stop").exists():
                    block = os.urandom(20000)
                    copy.write(block)
                    self.wfile.write(block)
                    time.sleep(0.02)
        else:
            super().do_GET()

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        pathlib.Path(os.path.basename(self.path)).write_bytes(body)
        self.send_success()

    def send_success(self):
        self.send_response(200)
        self.end_headers()


class Server(http.server.ThreadingHTTPServer):
    address_family = socket.AF_INET6

    def server_bind(self):
        # The base class would look up the address in DNS.
        self.socket.bind(self.server_address)


if __name__ == "__main__":
    os.chdir(sys.argv[1])
    Server(("::", 80), Handler).serve_forever()
