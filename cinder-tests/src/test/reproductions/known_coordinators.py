"""Coordinator faults that lose acknowledged loads or stop the cluster.

single_empty_disk:   a group of one restarts on an empty disk. The control keeps it. Expected: it creates no new cluster.
restart_with_one_dead: with one of three dead, another is restarted with its intact disk. The control restarts none.
                     Expected: loads continue within 30 s.
follower_of_five:    one of five syncs a commit, dies before it learns of the majority, and is the source of a recovery.
                     In the control, it dies later. Expected: the acknowledged row stays.
"""

import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager

from coordinator_support import Deployment, Server
from known_support import IS_CONTROL, count_rows, run_cases
from lib.bar import BarFailure, require, wait_until
from lib.client import load_with_retries, read_response, send_bytes


@contextmanager
def start_deployment(coordinator_count: int) -> Iterator[Deployment]:
    """Start one node, with a table `sales` of one row."""
    deployment = Deployment(coordinator_count, node_count=1)
    try:
        deployment.start().execute_sql("CREATE TABLE sales (id INT) PROPERTIES ('replication_num' = '1')")
        push_rows(deployment, [0])
        yield deployment
    finally:
        kill_servers(deployment.servers)


def push_rows(deployment: Deployment, ids, timeout: float = 60) -> None:
    for row_id in ids:
        load_with_retries(deployment.clients, "sales", f"load-{row_id}", f"{row_id}\n".encode(), total_timeout=timeout)


def kill_servers(servers: list[Server]) -> None:
    for server in filter(Server.is_running, servers):
        server.process.kill()
    for server in servers:
        server.stop()


def single_empty_disk() -> str:
    with start_deployment(1) as deployment:
        [coordinator], [node] = deployment.coordinators, deployment.nodes
        coordinator.stop()
        if not IS_CONTROL:
            coordinator.erase_data()
        coordinator.start()
        try:
            coordinator.wait_until_healthy(30)
        except BarFailure as failure:
            return str(failure)
        time.sleep(6)
        require(IS_CONTROL, f"the empty coordinator is the healthy leader of a new cluster; node running={node.is_running()}: {node.get_last_log_line()}")
        return f"row_count={count_rows(node.client, 'sales')}"


def restart_with_one_dead() -> str:
    with start_deployment(3) as deployment:
        leader = deployment.get_leader()
        restarted, dead = (server for server in deployment.coordinators if server != leader)
        dead.stop()
        if not IS_CONTROL:
            restarted.stop(signal.SIGTERM)
            restarted.start()
            wait_until(lambda: restarted.client.send_request("GET", "/health"), 60, "the restart")
        try:
            push_rows(deployment, [1], timeout=30)
        except BarFailure as failure:
            raise BarFailure(f"two of three run with intact disks, but {failure}; {restarted.client.send_request('GET', '/health').body}") from failure
        return "the load committed"


def follower_of_five() -> str:
    with start_deployment(5) as deployment:
        [client], label = deployment.clients, "last-commit"
        push_rows(deployment, [1, 2])
        leader = deployment.get_leader()
        survivor, *paused = (server for server in deployment.coordinators if server != leader)
        [log_file] = survivor.data_directory.glob("log-*")
        push = client.open_load("sales", label, {"Content-Length": "2"}, 60)
        wait_until(lambda: label.encode() in log_file.read_bytes(), 30, "the entry that begins the load")
        time.sleep(1)
        for server in paused:
            server.process.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        log_before_commit = log_file.read_bytes()
        send_bytes(push, b"3\n")
        wait_until(lambda: log_file.read_bytes() != log_before_commit, 30, "the entry that commits the load")
        time.sleep(1)
        if not IS_CONTROL:
            survivor.stop()
        for server in paused:
            server.process.send_signal(signal.SIGCONT)
        require(read_response(push).is_success(), "the last push failed")
        time.sleep(2)
        kill_servers(deployment.servers)
        survivor.run_recovery("--accept-data-loss").check_returncode()
        for server in (leader, *paused):
            server.erase_data()
        row_count = count_rows(deployment.start().clients[0], "sales")
        require(row_count == 4, f"the recovery from a follower with the last commit left row_count={row_count}, expected 4")
        return "row_count=4"


run_cases([single_empty_disk, restart_with_one_dead, follower_of_five], None)
