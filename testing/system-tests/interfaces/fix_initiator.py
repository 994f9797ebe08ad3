"""A FIX 4.4 initiator that shares no code with the venue, and moves to the next gateway on any failure."""

import itertools
import queue
import socket
import threading
import time

SOH = "\x01"
HEARTBEAT_INTERVAL_S = 2
SILENCE_TIMEOUT_S = 10


def format_time():
    return time.strftime("%Y%m%d-%H:%M:%S", time.gmtime())


class FixInitiator:
    """Calls on_message with each application message, in MsgSeqNum order and without PossDup repeats."""

    def __init__(self, gateways, tls, token, sender, target, on_message):
        self.gateways, self.tls, self.token = gateways, tls, token
        self.sender, self.target, self.on_message = sender, target, on_message
        self.outbox: queue.SimpleQueue = queue.SimpleQueue()
        self.logged_on = threading.Event()
        self.next_outbound = 1
        self.next_inbound = 1
        self.sent_requests = {}
        self.unknown_ids = set()

    def run_forever(self):
        for host, port in itertools.cycle(self.gateways):
            try:
                with socket.create_connection((host, port), timeout=3) as plain:
                    with self.tls.wrap_socket(plain, server_hostname=host) as self.connection:
                        self.run_connection()
            except OSError:
                pass
            self.logged_on.clear()
            time.sleep(0.2)

    def run_connection(self):
        self.early_messages = {}
        self.send_message("A", {98: 0, 108: HEARTBEAT_INTERVAL_S, 554: self.token})
        buffer, received_at = "", time.monotonic()
        while time.monotonic() - received_at < SILENCE_TIMEOUT_S:
            while self.logged_on.is_set() and not self.outbox.empty():
                message_type, body = self.outbox.get()
                self.sent_requests[self.next_outbound] = (message_type, body, format_time())
                self.send_message(message_type, body)
            if self.logged_on.is_set() and time.monotonic() - self.sent_at > HEARTBEAT_INTERVAL_S:
                self.send_message("0", {})
            self.connection.settimeout(0.01)
            try:
                data = self.connection.recv(65536)
            except TimeoutError:
                continue
            if not data:
                return
            buffer, received_at = buffer + data.decode("ascii"), time.monotonic()
            while 0 <= (trailer := buffer.find(SOH + "10=")) <= len(buffer) - 8:
                text, buffer = buffer[:trailer], buffer[trailer + 8 :]
                self.receive_message(dict(field.split("=", 1) for field in text.split(SOH)))

    def receive_message(self, message):
        message_type, sequence = message["35"], int(message["34"])
        if message_type == "5":
            self.on_message(message)
            if self.logged_on.is_set() and sequence == self.next_inbound:
                self.next_inbound += 1
            raise ConnectionError("Logout")
        if sequence < self.next_inbound:
            if message.get("43") != "Y":
                self.on_message({"35": "sequence_too_low", "34": sequence})
            return
        if message_type == "A":
            self.on_message(message)
            self.logged_on.set()
        elif message_type == "2":
            self.resend_messages(int(message["7"]), int(message["16"]) or self.next_outbound - 1)
        if sequence > self.next_inbound and not self.early_messages:
            self.send_message("2", {7: self.next_inbound, 16: 0})
        self.early_messages[sequence] = message
        while message := self.early_messages.pop(self.next_inbound, None):
            self.next_inbound = (
                int(message["36"]) if message["35"] == "4" else self.next_inbound + 1
            )
            if message["35"] == "1":
                self.send_message("0", {112: message["112"]})
            elif message["35"] not in "024A":
                self.on_message(message)
                self.repeat_unknown_request(message)
        self.early_messages = {
            n: early for n, early in self.early_messages.items() if n > self.next_inbound
        }

    def repeat_unknown_request(self, answer):
        """Sends a request again that a BusinessMessageReject has left without a final result."""
        status = answer["58"].split(":")[0] if answer["35"] == "j" else None
        if status == "unknown" or status in ("busy", "unavailable") and answer["379"] in self.unknown_ids:
            self.unknown_ids.add(answer["379"])
            self.outbox.put(self.sent_requests[int(answer["45"])][:2])

    def resend_messages(self, first_sequence, last_sequence):
        for sequence in range(first_sequence, last_sequence + 1):
            gap_fill = ("4", {123: "Y", 36: sequence + 1}, format_time())
            message_type, body, first_time = self.sent_requests.get(sequence, gap_fill)
            self.write_message(message_type, sequence, {43: "Y", 122: first_time} | body)

    def send_message(self, message_type, body):
        self.next_outbound += 1
        self.write_message(message_type, self.next_outbound - 1, body)

    def write_message(self, message_type, sequence, body):
        fields = {
            35: message_type,
            34: sequence,
            49: self.sender,
            56: self.target,
            52: format_time(),
        } | body
        text = "".join(f"{tag}={value}{SOH}" for tag, value in fields.items())
        data = f"8=FIX.4.4{SOH}9={len(text)}{SOH}{text}".encode("ascii")
        self.connection.settimeout(SILENCE_TIMEOUT_S)
        self.connection.sendall(data + f"10={sum(data) % 256:03}{SOH}".encode("ascii"))
        self.sent_at = time.monotonic()
