"""Gaps in the protection of passwords, peers and rejected rows. Needs openssl and CINDER_LEVEL_2_RELEASE.

fast_password_hash:    the secret and fast hashes confirm a password in a coordinator's files. The control has another secret.
                       Expected: only PBKDF2 confirms it.
untrusted_certificate: a node of 0.2.0, which sends no certificate, has one that its peers do not trust. The control has this release.
                       Expected: it never becomes healthy.
recreated_user:        a user is dropped and created again under 0.2.0. The control does so after finalizing.
                       Expected: it cannot read its predecessor's rejected rows after the upgrade.
"""

import hashlib
import hmac
import os
import re
import signal
import ssl
from contextlib import chdir, closing, suppress
from http.client import HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

from coordinator_support import Deployment, Server
from known_support import IS_CONTROL, create_user, run_cases
from lib.bar import BarFailure, require, run_command, wait_until
from lib.client import DATABASE

STORED_HASH = re.compile(rb"pbkdf2-sha256:\d+:([0-9a-f]{32}):[0-9a-f]{64}:([0-9a-f]{40})")


def fast_password_hash() -> str:
    deployment = Deployment(1, 1).start()
    password = create_user(deployment.clients[0], "analyst").password
    secret = "another-secret" if IS_CONTROL else deployment.secrets["cluster-secret"]
    [coordinator] = deployment.coordinators
    coordinator.stop()
    hashes = {match for path in coordinator.data_directory.rglob("*") if path.is_file() for match in STORED_HASH.findall(path.read_bytes())}
    require(hashes, "setup: the data directory has no password hash")
    verifier = hashlib.sha1(hashlib.sha1(password.encode()).digest()).digest()
    for salt, masked_verifier in hashes:
        mask = hmac.digest(secret.encode(), b"mysql-verifier" + bytes.fromhex(salt.decode()), "sha256")
        unmasked = bytes(left ^ right for left, right in zip(bytes.fromhex(masked_verifier.decode()), mask))
        require(unmasked != verifier, "the data directory and cluster-secret give SHA1(SHA1(password))")
    return f"hash_count={len(hashes)}"


def create_certificate(prefix: Path) -> dict[str, str]:
    """Return the settings for a new self-signed certificate."""
    options = "req -x509 -newkey rsa:2048 -nodes -addext subjectAltName=IP:127.0.0.1,DNS:localhost".split()
    run_command(["openssl", *options, "-subj", f"/CN={prefix.name}", "-keyout", f"{prefix}.key", "-out", f"{prefix}.pem"], 30)
    return {"tls-certificate-file": f"{prefix}.pem", "tls-key-file": f"{prefix}.key"}


def is_healthy(node: Server) -> bool:
    context = ssl.create_default_context(cafile=node.settings["tls-certificate-file"])
    with suppress(OSError), closing(HTTPSConnection("127.0.0.1", node.base_port, timeout=5, context=context)) as connection:
        connection.request("GET", "/health")
        return connection.getresponse().status == 200
    return False


def untrusted_certificate() -> str:
    release = os.environ["CINDER_LEVEL_2_RELEASE"]
    with chdir(release):
        deployment = Deployment(1, 1).start()
    [coordinator], [node] = deployment.coordinators, deployment.nodes
    for server in (node, coordinator):
        server.stop(signal.SIGTERM)
        server.settings |= create_certificate(deployment.directory / server.role)
        server.settings["tls-ca-file"] = deployment.directory / "coordinator.pem"
    coordinator.start()
    with chdir("." if IS_CONTROL else release):
        node.start()
    try:
        wait_until(lambda: is_healthy(node), 45, "a healthy node")
    except BarFailure:
        return f"refused: {coordinator.get_last_log_line()}"
    raise BarFailure("a node with an untrusted certificate is healthy")


def recreated_user() -> str:
    grant = f"LOAD ON {DATABASE}.sales"
    with chdir(os.environ["CINDER_LEVEL_2_RELEASE"]):
        deployment = Deployment(1, 1).start()
    [client] = deployment.clients
    client.execute_sql("CREATE TABLE sales (id INT) PROPERTIES ('replication_num' = '1')")
    url = urlsplit(create_user(client, "loader", grant).send_load("sales", "rejected", b"private-value\n").body["ErrorURL"])
    if IS_CONTROL:
        deployment.upgrade_servers()
    client.execute_sql("DROP USER loader")
    successor = create_user(client, "loader", grant)
    if not IS_CONTROL:
        deployment.upgrade_servers()
    response = successor.send_request("GET", f"{url.path}?{url.query}")
    require("private-value" not in str(response.body), "the new user reads a rejected row of its predecessor")
    return str(response)


run_cases([fast_password_hash, untrusted_certificate, recreated_user], None)
