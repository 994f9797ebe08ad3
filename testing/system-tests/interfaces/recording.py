"""What the recorders share: the record file, a credential, commands and HTTP calls."""

import argparse
import csv
import http.client
import itertools
import json
import os
import random
import ssl
import subprocess
import threading
import time
import tomllib
import traceback
from pathlib import Path
from urllib.parse import urlencode

# Just below the 64 instruments that `rivanne record` uses in a cluster of default size.
INSTRUMENTS = [f"RV{number}" for number in range(2329, 2337)]
FINAL_RESULTS = ("accepted", "rejected")


def parse_address(address):
    host, port = address.replace("\\", "").strip().rsplit(":", 1)
    return host, int(port)


class Recording:
    def __init__(self, options, firms):
        self.options = options
        self.output = open(options.record, "x")
        self.lock = threading.Lock()
        self.trading, self.reading = True, True
        self.request_numbers = itertools.count(time.time_ns() // 1000)
        self.followers = []
        self.connections = threading.local()
        self.token = self.issue_token(firms)
        self.tls = ssl.create_default_context(cafile=options.cluster / "credentials/ca.crt")
        nodes = tomllib.loads((options.cluster / "cluster.toml").read_text())["nodes"]
        self.gateways = [node for node in nodes if node["role"] == "gateway"]

    def issue_token(self, firms):
        command = [
            self.options.rivanne,
            "credential",
            f"interfaces-{next(self.request_numbers)}",
            "--firms",
            f"{firms[0]}-{firms[-1]}",
        ]
        credential_file = Path(
            subprocess.check_output(
                [*command, "--cluster", self.options.cluster], text=True
            ).strip()
        )
        return next(
            line[6:]
            for line in credential_file.read_text().splitlines()
            if line.startswith("token=")
        )

    def write_event(self, kind, **fields):
        with self.lock:
            if not self.output.closed:
                print(
                    json.dumps({"kind": kind, "time": time.monotonic()} | fields),
                    file=self.output,
                    flush=True,
                )

    def start_thread(self, function, *arguments):
        def run_function():
            try:
                function(*arguments)
            except Exception:
                self.write_event("client_failure", cause=traceback.format_exc())

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        return thread

    def build_command(self, *arguments):
        return [
            self.options.rivanne,
            *map(str, arguments),
            "--format",
            "csv",
            "--cluster",
            self.options.cluster,
        ]

    def run_command(self, *arguments, stdin=""):
        process = subprocess.run(
            self.build_command(*arguments), input=stdin, capture_output=True, text=True
        )
        if process.returncode != 0:
            self.write_event(
                "command_failure",
                command=arguments[0],
                exit_code=process.returncode,
                cause=process.stderr,
            )
        return process.returncode, list(csv.DictReader(process.stdout.splitlines()))

    def call_http(self, path, body=None, **parameters):
        """Returns the status and the body from a random gateway, or status 0 without a response."""
        address = random.choice(self.gateways)["http_address"]
        connections = vars(self.connections)
        if address not in connections:
            host, port = parse_address(address)
            connections[address] = http.client.HTTPSConnection(host, port, context=self.tls, timeout=8)
        try:
            url = f"/v1/{path}?{urlencode(parameters)}".rstrip("?")
            headers = {"Authorization": f"Bearer {self.token}"}
            connections[address].request(
                "POST" if body else "GET", url, body and json.dumps(body), headers
            )
            response = connections[address].getresponse()
            status, answer = response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException):
            connections.pop(address).close()
            status, answer = 0, {}
        if status != 200:
            self.write_event("http_failure", path=path, status=status, answer=answer)
        return status, answer

    def close(self):
        with self.lock:
            self.output.close()
        for process in self.followers:
            process.terminate()


def join_threads(threads, timeout_s=120):
    deadline = time.monotonic() + timeout_s
    for thread in threads:
        thread.join(max(0, deadline - time.monotonic()))
    return not any(thread.is_alive() for thread in threads)


def run_recorder(recorder_class, description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("record", help="the JSON lines file to create")
    parser.add_argument("--cluster", type=Path, default=os.environ.get("RIVANNE_CLUSTER", "rivanne-cluster"))
    parser.add_argument("--rivanne", default="./rivanne", help="the launcher")
    parser.add_argument("--duration", type=int, default=60, help="seconds of trading")
    recorder = recorder_class(parser.parse_args())
    try:
        recorder.run_clients()
    finally:
        recorder.close()
