#!/usr/bin/env python3
"""Looks for one answer that completes a new download and doesn't splice a resume, behind an nginx cache that hides Range.

Needs nginx, wget and curl. It prints a line for each form of answer.
"""
import gzip
import http.server
import itertools
import os
import pathlib
import subprocess
import tempfile
import threading
import time

OLD, NEW = os.urandom(100_000), os.urandom(100_000)
RANGES = {"none": None, "whole": f"bytes 0-{len(NEW) - 1}/{len(NEW)}", "star": f"bytes */{len(NEW)}"}
FORMS = list(itertools.product([200, 203, 206, 226], RANGES, ["length", "close", "gzip"], ["no-store", "max-age=60"]))
TOOLS = {"wget": "wget -qc -t 1 -O f", "curl": "curl -fsL -C - -o f"}
ranges_seen = 0


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        global ranges_seen
        ranges_seen += "Range" in self.headers
        status, span, framing, caching = FORMS[int(self.path.split("/")[1])]
        body = gzip.compress(NEW) if framing == "gzip" else NEW
        self.send_response(status)
        headers = {"Cache-Control": caching, "Accept-Ranges": "bytes", "Content-Range": RANGES[span],
                   "Content-Length": framing != "close" and len(body), "Content-Encoding": framing == "gzip" and "gzip"}
        for name, value in headers.items():
            if value:
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def outcome(command, url, begun):
    file = pathlib.Path("f")
    file.write_bytes(begun)
    if subprocess.run([*command.split(), url], check=False).returncode:
        return "fails"
    return "whole" if file.read_bytes() == NEW else "WRONG"


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
threading.Thread(target=server.serve_forever, daemon=True).start()
with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    front = f"127.0.0.2:{server.server_port}"
    pathlib.Path("nginx.conf").write_text(f"""daemon off; master_process off; pid pid; error_log /dev/null; events {{}}
        http {{ access_log off; proxy_temp_path temp; proxy_cache_path cache keys_zone=c:1m;
        server {{ listen {front}; location / {{ proxy_pass http://127.0.0.1:{server.server_port}; proxy_cache c; }} }} }}""")
    nginx = subprocess.Popen(["nginx", "-p", folder, "-c", "nginx.conf"])
    time.sleep(1)
    try:
        for i, form in enumerate(FORMS):
            print(*form, *(f"{tool}: new {outcome(command, f'http://{front}/{i}/{tool}', b'')}, resume {outcome(command, f'http://{front}/{i}/{tool}2', OLD[:50_000])}"
                           for tool, command in TOOLS.items()), sep="\t")
    finally:
        nginx.terminate()
        nginx.wait()
print("requests with a range:", ranges_seen)
