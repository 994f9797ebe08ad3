#!/usr/bin/env python3
"""Loads the feed of settled epochs into PostgreSQL, exactly once.

The rows of an epoch and its row in the table `epochs` commit in one transaction, and a start
resumes after the highest epoch there. So this program may be killed at any time.

Needs psql. The environment variable RIVANNE_TOKEN has the token of a credential.
"""

import argparse
import hashlib
import http.client
import itertools
import json
import os
import ssl
import subprocess
import sys
import time
import urllib.parse
from collections.abc import Iterator
from typing import NamedTuple

REQUEST_TIMEOUT_SECONDS = 30
RETRY_DELAY_SECONDS = 0.5
RETRIED_STATUSES = (429, 503)

# The lock admits one loader at a time. It also waits for the last transaction of a killed one.
SETUP_SQL = b"""
SET client_min_messages = warning;
DO $$ BEGIN PERFORM pg_advisory_lock(hashtext('rivanne nets')); END $$;
CREATE TABLE IF NOT EXISTS epochs (
  epoch bigint PRIMARY KEY, history_id bigint NOT NULL, day integer NOT NULL,
  end_of_day boolean NOT NULL, row_count bigint NOT NULL, hash text NOT NULL);
CREATE TABLE IF NOT EXISTS nets (
  epoch bigint NOT NULL, firm integer NOT NULL, asset text NOT NULL, change numeric NOT NULL);
CREATE OR REPLACE VIEW obligations AS
  SELECT day, firm, asset, sum(change) AS change FROM nets JOIN epochs USING (epoch)
  WHERE day IN (SELECT day FROM epochs WHERE end_of_day) GROUP BY day, firm, asset;
SELECT coalesce((SELECT json_build_object('history_id', history_id, 'from_epoch', epoch + 1)
  FROM epochs ORDER BY epoch DESC LIMIT 1), '{}');
"""
# A symbol may have quotes and backslashes, but no control character.
COPY_OPTIONS = b"(FORMAT csv, DELIMITER E'\\t', QUOTE E'\\x01')"


class Epoch(NamedTuple):
    epoch: int
    history_id: int
    day: int
    end_of_day: bool
    row_count: int
    hash: str


class Feed:
    """Reads from one gateway, and from the next when that one fails."""

    def __init__(self, urls: list[str], token: str, authority_file: str | None) -> None:
        self.urls = itertools.cycle(urls)
        self.headers = {"Authorization": f"Bearer {token}"}
        self.tls = ssl.create_default_context(cafile=authority_file)
        self.connection = self.create_connection()

    def create_connection(self) -> http.client.HTTPConnection:
        url = urllib.parse.urlsplit(next(self.urls))
        if url.scheme == "http":
            return http.client.HTTPConnection(url.netloc, timeout=REQUEST_TIMEOUT_SECONDS)
        return http.client.HTTPSConnection(url.netloc, timeout=REQUEST_TIMEOUT_SECONDS, context=self.tls)

    def read_body(self, parameters: dict[str, int]) -> bytes:
        path = "/v1/nets?format=tsv&" + urllib.parse.urlencode(parameters)
        while True:
            try:
                self.connection.request("GET", path, headers=self.headers)
                response = self.connection.getresponse()
                body = response.read()
                if response.status == 200:
                    return body
                problem = f"status {response.status}: {body.decode().strip()}"
                if response.status not in RETRIED_STATUSES:
                    sys.exit(f"error: {problem}")
            except ssl.SSLCertVerificationError as error:
                sys.exit(f"error: {error.verify_message}; check --cacert")
            except (OSError, http.client.HTTPException) as error:
                problem = repr(error)
            print(f"Retrying: {problem}", file=sys.stderr)
            time.sleep(RETRY_DELAY_SECONDS)
            self.connection.close()
            self.connection = self.create_connection()


def parse_epochs(body: bytes, first_epoch: int | None) -> Iterator[tuple[Epoch, bytes]]:
    """Yields each epoch of a response with its rows. Exits on a gap, or a wrong row count or hash."""
    offset = 0
    expected_epoch = first_epoch
    while offset < len(body):
        rows_end = offset if body.startswith(b"#", offset) else body.index(b"\n#", offset) + 1
        rows = body[offset:rows_end]
        offset = body.index(b"\n", rows_end) + 1
        fields = json.loads(body[rows_end + 1 : offset])
        fields["history_id"] = int(fields["history_id"])
        epoch = Epoch(*(fields[name] for name in Epoch._fields))
        if expected_epoch not in (None, epoch.epoch):
            sys.exit(f"error: expected epoch {expected_epoch}, found {epoch.epoch}")
        if rows.count(b"\n") != epoch.row_count or hashlib.sha256(rows).hexdigest() != epoch.hash:
            sys.exit(f"error: the rows of epoch {epoch.epoch} do not match its row_count and hash")
        expected_epoch = epoch.epoch + 1
        yield epoch, rows


def format_transaction(epochs: list[tuple[Epoch, bytes]]) -> Iterator[bytes]:
    yield b"BEGIN;\nCOPY epochs FROM STDIN %s;\n" % COPY_OPTIONS
    yield from (("\t".join(map(str, epoch)) + "\n").encode() for epoch, _ in epochs)
    yield b"\\.\nCOPY nets FROM STDIN %s;\n" % COPY_OPTIONS
    yield from (rows for _, rows in epochs)
    yield b"\\.\nCOMMIT;\n"


def load_epochs(feed: Feed, psql: subprocess.Popen[bytes], last_epoch: int | None) -> None:
    assert psql.stdin and psql.stdout
    psql.stdin.write(SETUP_SQL)
    psql.stdin.flush()
    position = psql.stdout.readline()
    if not position:
        return
    parameters = json.loads(position) | ({} if last_epoch is None else {"to_epoch": last_epoch})
    while last_epoch is None or parameters.get("from_epoch", 0) <= last_epoch:
        epochs = list(parse_epochs(feed.read_body(parameters), parameters.get("from_epoch")))
        if epochs:
            psql.stdin.writelines(format_transaction(epochs))
            psql.stdin.flush()
            latest, _ = epochs[-1]
            parameters |= {"history_id": latest.history_id, "from_epoch": latest.epoch + 1}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("database", help="a connection string or database name for psql")
    parser.add_argument("urls", nargs="+", metavar="url", help="a gateway, such as https://gateway-1:8443")
    parser.add_argument("--cacert", help="the cluster's credentials/ca.crt")
    parser.add_argument("--to-epoch", type=int, help="exit after this epoch")
    arguments = parser.parse_args()
    if "RIVANNE_TOKEN" not in os.environ:
        parser.error("RIVANNE_TOKEN is not set")
    feed = Feed(arguments.urls, os.environ["RIVANNE_TOKEN"], arguments.cacert)
    command = ["psql", "--no-psqlrc", "--quiet", "--tuples-only", "--no-align", "--set=ON_ERROR_STOP=1"]
    command += ["--dbname", arguments.database]
    try:
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as psql:
            load_epochs(feed, psql, arguments.to_epoch)
    except BrokenPipeError:
        return 1  # psql has printed the cause.
    return 1 if psql.returncode else 0


if __name__ == "__main__":
    sys.exit(main())
