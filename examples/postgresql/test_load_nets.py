"""Runs load_nets.py between a real cluster and a real PostgreSQL server, and kills processes."""

import csv
import decimal
import io
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import unittest
from collections.abc import Callable, Iterable
from pathlib import Path

EXAMPLE_DIRECTORY = Path(__file__).resolve().parent
RIVANNE = EXAMPLE_DIRECTORY.parents[1] / "rivanne"
FIRM_COUNT = 50
SYMBOLS = ["AAA", "BBB", 'Q"\\N,1']
KILL_COUNT = 8
# Only ends a hung test.
TIMEOUT_SECONDS = 180


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise AssertionError(f"timed out waiting until {description}")
        time.sleep(0.05)


def write_csv(path: Path, rows: Iterable[Iterable[object]]) -> Path:
    with path.open("w", newline="") as file:
        csv.writer(file).writerows(rows)
    return path


def find_server_program(name: str) -> str:
    """Debian keeps the server's programs outside the PATH."""
    debian_paths = sorted(Path("/usr/lib/postgresql").glob(f"*/bin/{name}"))
    return str(debian_paths[-1]) if debian_paths else name


class LoadNetsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="rivanne-nets-")))
        self.cluster = self.directory / "cluster"
        self.start_database()
        instruments = [["symbol", "tick_size"]] + [[symbol, "0.01"] for symbol in SYMBOLS]
        instrument_file = write_csv(self.directory / "instruments.csv", instruments)
        self.addCleanup(self.run_rivanne, "down")
        self.run_rivanne(f"up --shards 2 --gateways 2 --firms {FIRM_COUNT} --instruments", instrument_file)
        credential = Path(self.run_rivanne("credential clearing --firms all --read-only").strip())
        self.token = dict(line.partition("=")[::2] for line in credential.read_text().splitlines())["token"]
        nodes = tomllib.loads((self.cluster / "cluster.toml").read_text())["nodes"]
        self.urls = [f"https://{node['http_address']}" for node in nodes if "http_address" in node]

    def start_database(self) -> None:
        server_directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="rivanne-postgresql-")))
        # The server refuses to run as root.
        user = "postgres" if os.geteuid() == 0 else None
        if user:
            shutil.chown(server_directory, user)

        def run_server_program(name: str, *arguments: str) -> None:
            command = [find_server_program(name), "--pgdata", "data", *arguments]
            subprocess.run(command, cwd=server_directory, user=user, check=True, stdout=subprocess.DEVNULL)

        run_server_program("initdb", "--username", "test", "--auth", "trust", "--no-sync")
        options = f"-c listen_addresses= -c unix_socket_directories='{server_directory}'"
        run_server_program("pg_ctl", "--log", "log", "--options", options, "start")
        self.addCleanup(run_server_program, "pg_ctl", "--mode", "immediate", "stop")
        self.database = f"host='{server_directory}' user=test dbname=postgres"

    def run_rivanne(self, command: str, *arguments: object) -> str:
        words = [str(RIVANNE), *command.split(), *map(str, arguments), "--cluster", str(self.cluster)]
        return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout

    def run_query(self, sql: str) -> list[list[str]]:
        command = ["psql", "--no-psqlrc", "--csv", "--tuples-only", "--dbname", self.database, "-c", sql]
        output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
        return list(csv.reader(io.StringIO(output)))

    def start_loader(self, *options: str) -> subprocess.Popen[str]:
        command = [sys.executable, str(EXAMPLE_DIRECTORY / "load_nets.py"), self.database, *self.urls]
        command += ["--cacert", str(self.cluster / "credentials/ca.crt"), *options]
        environment = os.environ | {"RIVANNE_TOKEN": self.token}
        loader = self.enterContext(
            subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True, process_group=0)
        )
        self.addCleanup(loader.kill)
        return loader

    def wait_for_new_rows(self) -> None:
        count_sql = "SELECT count(*) FROM nets"
        earlier_count = self.run_query(count_sql)
        wait_until("more rows are loaded", lambda: self.run_query(count_sql) != earlier_count)

    def kill_node(self, select_name: Callable[[dict], str]) -> None:
        status = json.loads(self.run_rivanne("status --format json"))
        name = select_name(status)
        os.kill(next(node["pid"] for node in status["nodes"] if node["name"] == name), signal.SIGKILL)

    def send_orders(self, stop: threading.Event) -> None:
        generator = random.Random(1)
        header = "firm,client_order_id,action,instrument,side,type,time_in_force,price,quantity"
        first_id = 1
        while not stop.is_set():
            rows: list[list[object]] = [[*header.split(","), "original_client_order_id"]]
            for order_id in range(first_id, first_id + 10_000):
                firm, symbol = generator.randint(1, FIRM_COUNT), generator.choice(SYMBOLS)
                side, price = generator.choice(["buy", "sell"]), f"10.0{generator.randint(0, 3)}"
                quantity = generator.randint(1, 500)
                rows.append([firm, order_id, "new", symbol, side, "limit", "day", price, quantity, ""])
            first_id += 10_000
            order_file = write_csv(self.directory / "orders.csv", rows)
            self.run_rivanne("replay --rate 2000 --timeout 120", order_file)

    def load_under_faults(self) -> None:
        self.assertEqual(self.start_loader("--to-epoch", "1").wait(TIMEOUT_SECONDS), 0)
        for index in range(KILL_COUNT):
            loader = self.start_loader()
            self.wait_for_new_rows()
            if index == 1:
                self.kill_node(lambda status: status["ledger"]["leader"])
            elif index == 3:
                self.run_rivanne("day close 1")
            elif index == 5:
                self.kill_node(lambda _: "gateway-1")
            self.wait_for_new_rows()
            # Without its parent, psql still executes the input that it has received.
            (os.kill if index % 2 else os.killpg)(loader.pid, signal.SIGKILL)

    def assert_sums_match_statement(self, sql: str, statement_options: str) -> None:
        output = self.run_rivanne(f"statement --format csv {statement_options}")
        statement = csv.DictReader(io.StringIO(output))
        expected = {(row["firm"], row["asset"]): decimal.Decimal(row["change"]) for row in statement}
        actual = {(firm, asset): decimal.Decimal(change) for firm, asset, change in self.run_query(sql)}
        self.assertEqual({asset for _, asset in actual}, {"CASH", *SYMBOLS})
        self.assertEqual(
            {key: change for key, change in actual.items() if change},
            {key: change for key, change in expected.items() if change},
        )

    def test_loads_each_epoch_once_despite_kills(self) -> None:
        stop = threading.Event()
        sender = threading.Thread(target=self.send_orders, args=[stop])
        sender.start()
        try:
            self.load_under_faults()
        finally:
            stop.set()
            sender.join()
        last_epoch = json.loads(self.run_rivanne("status --format json"))["settled_epoch"]
        self.assertEqual(self.start_loader("--to-epoch", str(last_epoch)).wait(TIMEOUT_SECONDS), 0)

        self.assertEqual(
            self.run_query("SELECT min(epoch), max(epoch), count(*), sum(row_count) FROM epochs"),
            [["1", str(last_epoch), str(last_epoch), self.run_query("SELECT count(*) FROM nets")[0][0]]],
        )
        self.assert_sums_match_statement(
            "SELECT firm, asset, sum(change) FROM nets GROUP BY firm, asset", f"--to-epoch {last_epoch}"
        )
        self.assert_sums_match_statement("SELECT firm, asset, change FROM obligations", "--day 1")

        self.run_query("UPDATE epochs SET history_id = 12345")
        loader = self.start_loader()
        self.assertIn("status 409", loader.communicate(timeout=TIMEOUT_SECONDS)[1])
        self.assertEqual(loader.returncode, 1)
        self.assertEqual(self.run_query("SELECT max(epoch) FROM epochs"), [[str(last_epoch)]])
