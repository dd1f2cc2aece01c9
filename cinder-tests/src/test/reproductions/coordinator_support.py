"""Runs coordinators and nodes as separately configured processes of `bin/cinder`, for use inside run_bar."""

import ctypes
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

from lib.bar import BarFailure, RequestError, require, run_command, wait_until
from lib.client import DATABASE, Client
from lib.cluster import find_base_port

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
PORTS_PER_PROCESS, MAX_PROCESS_COUNT = 3, 30
IS_CONTROL = "--control" in sys.argv


def enter_namespaces(network: bool = True) -> None:
    """Move this process to a private mount namespace and, if network is true, a private network namespace. Needs root."""
    require(ctypes.CDLL(None).unshare(CLONE_NEWNS | (CLONE_NEWNET if network else 0)) == 0, "unshare needs root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    if network:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@dataclass(eq=False)
class Server:
    name: str
    role: str
    base_port: int
    directory: Path
    heap_mb: int
    client: Client
    settings: dict[str, str]
    environment: dict[str, str] = field(default_factory=dict)
    group_id: int | None = None
    process: subprocess.Popen | None = None

    @property
    def internal_port(self) -> int:
        return self.base_port + 2

    @property
    def address(self) -> str:
        return f"127.0.0.1:{self.internal_port}"

    @property
    def data_directory(self) -> Path:
        return self.directory / "disk" / "data"

    def write_config(self) -> Path:
        path = self.directory / "server.properties"
        path.write_text("".join(f"{key}={value}\n" for key, value in self.settings.items()))
        return path

    def start(self) -> None:
        options = f"-Xmx{self.heap_mb}m -XX:ActiveProcessorCount=2 -Djava.io.tmpdir={self.directory}"
        environment = {"CINDER_JAVA_OPTIONS": options, "CACHE_DIRECTORY": "/dev/null/none", **self.environment}
        with open(self.directory / "server.log", "ab") as log:
            self.process = subprocess.Popen(
                ["bin/cinder", self.role, "--config", str(self.write_config())],
                env={**os.environ, **environment}, stdin=subprocess.DEVNULL, stdout=log, stderr=log, group=self.group_id,
            )

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def stop(self, signal_number: int = signal.SIGKILL) -> None:
        if self.process is not None:
            self.process.send_signal(signal_number)
            self.process.wait()
            self.process = None

    def erase_data(self) -> None:
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def read_log(self) -> str:
        return (self.directory / "server.log").read_text(errors="replace")

    def get_last_log_line(self) -> str:
        return [line for line in self.read_log().splitlines() if line[:1].strip()][-1][:400]

    def check_health(self) -> bool:
        """Return True, or raise RequestError with the reason."""
        response = self.client.send_request("GET", "/health", timeout=5)
        if response.status != 200:
            raise RequestError(f"{self.name}: {response.body}")
        return True

    def wait_until_healthy(self, timeout: float = 60) -> None:
        def check_process_health() -> bool:
            if not self.is_running():
                raise BarFailure(f"{self.name} exited: {self.get_last_log_line()}")
            return self.check_health()

        wait_until(check_process_health, timeout, f"{self.name} to be healthy")

    def run_recovery(self, flag: str) -> subprocess.CompletedProcess:
        command = ["bin/cinder", "coordinator", "recover", flag, "--config", str(self.write_config())]
        environment = {**os.environ, "CINDER_JAVA_OPTIONS": f"-Xmx{self.heap_mb}m -Djava.io.tmpdir={self.directory}"}
        return subprocess.run(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


class Deployment:
    """The processes of one cluster. run_bar kills them and deletes their files."""

    def __init__(self, coordinator_count=3, node_count=3, coordinator_heap_mb=256, node_heap_mb=512) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="deployment-"))
        self.heap_mb = {"coordinator": coordinator_heap_mb, "node": node_heap_mb}
        self.base_port = find_base_port(PORTS_PER_PROCESS * MAX_PROCESS_COUNT)
        output = subprocess.run(["bin/cinder", "credentials"], capture_output=True, text=True, check=True)
        self.secrets = dict(line.split("=", 1) for line in output.stdout.splitlines())
        self.password = re.search(r"root: (\S+)", output.stderr).group(1)
        self.servers: list[Server] = []
        self.coordinators = [self.create_server("coordinator") for _ in range(coordinator_count)]
        self.nodes = [self.create_server("node") for _ in range(node_count)]
        self.update_settings()

    @property
    def clients(self) -> list[Client]:
        return [node.client for node in self.nodes]

    def create_server(self, role: str) -> Server:
        name = f"{role}-{1 + sum(server.role == role for server in self.servers)}"
        port = self.base_port + PORTS_PER_PROCESS * len(self.servers)
        directory = self.directory / name
        (directory / "disk").mkdir(parents=True)
        settings = {"name": name, "http-port": port, "internal-port": port + 2, **self.secrets}
        if role == "node":
            settings |= {"mysql-port": port + 1, "warm-up": "false", "import-directory": self.directory}
        server = Server(name, role, port, directory, self.heap_mb[role], Client(name, port, "root", self.password), settings)
        settings["data-directory"] = server.data_directory
        self.servers.append(server)
        return server

    def update_settings(self) -> None:
        """Set `coordinators` to the current members, for the next start of every member and node."""
        for server in self.coordinators + self.nodes:
            server.settings["coordinators"] = format_members(self.coordinators)

    def start(self) -> "Deployment":
        """Start the processes that are not running, and create client.DATABASE."""
        for server in self.coordinators + self.nodes:
            if not server.is_running():
                server.start()
        for server in self.coordinators + self.nodes:
            server.wait_until_healthy(90)
        response = self.clients[0].send_request("POST", "/api/sql", f"CREATE DATABASE IF NOT EXISTS {DATABASE}".encode())
        require(response.status == 200, f"CREATE DATABASE failed: {response}")
        return self

    def upgrade_servers(self) -> None:
        """Restart all processes with the release in the working directory, and finalize the upgrade."""
        for server in reversed(self.servers):
            server.stop(signal.SIGTERM)
        self.start()
        wait_until(lambda: self.execute_sql("ALTER SYSTEM FINALIZE UPGRADE") is not None, 30, "the finalization")

    def execute_sql(self, statement: str, timeout: float = 30) -> list[list]:
        return self.clients[0].execute_sql(statement, timeout=timeout)

    def get_leader(self) -> Server:
        def get_leader_name() -> str | None:
            return self.clients[0].send_request("GET", "/api/cluster", timeout=3).body.get("leader")

        name = wait_until(get_leader_name, 30, "a leader")
        return next(server for server in self.servers if server.name == name)

    def set_dropped_links(self, links: list[tuple[Server, Server]]) -> None:
        """Drop the packets from source to target of each link. Needs enter_namespaces and a distinct group_id per server."""
        require(os.readlink("/proc/self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net"), "no private network namespace")
        rules = [f"meta skgid {s.group_id} ct state new ct mark set {s.group_id}" for s in self.servers if s.group_id]
        for source, target in links:
            rules.append(f"ct mark {source.group_id} tcp dport {target.internal_port} drop")
            rules.append(f"ct mark {target.group_id} tcp sport {source.internal_port} drop")
        marks = "\n".join(rule for rule in rules if not rule.endswith("drop"))
        drops = "\n".join(rule for rule in rules if rule.endswith("drop"))
        script = f"""flush ruleset
table inet faults {{
chain outbound {{ type filter hook output priority 0;\n{marks}\n}}
chain inbound {{ type filter hook input priority 0;\n{drops}\n}}
}}
"""
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def create_clock_environment(offset_seconds: int) -> dict[str, str]:
    """Return the environment of a process whose wall clock, but not its monotonic clock, is ahead. Needs Debian's libfaketime."""
    library = next(path for path in run_command(["dpkg", "-L", "libfaketime"], 20).split() if path.endswith("libfaketimeMT.so.1"))
    return {
        "LD_PRELOAD": library,
        "FAKETIME": f"+{offset_seconds}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }


def format_members(coordinators: list[Server]) -> str:
    return ",".join(f"{server.name}={server.address}" for server in coordinators)
