"""A node starts once without its data files. Expected: all rows are readable when the files are back."""

import shutil
import time

from known_support import IS_CONTROL, format_ids, get_rows_or_error, load_rows, run_cases
from lib.bar import require
from lib.cluster import Cluster


def returned_log_files(cluster: Cluster) -> str:
    client = cluster.clients[0]
    client.execute_sql("CREATE TABLE recent (id INT) PROPERTIES ('replication_num' = '1')")
    load_rows(client, "recent", "earlier", format_ids(range(1000)))
    time.sleep(8)  # A checkpoint follows the first load.
    load_rows(client, "recent", "recent", format_ids(range(1000)))
    nodes = cluster.get_members("node")
    names = [node.name for node in nodes]
    cluster.kill(*names)
    paths = [path for node in nodes for path in node.data_directory.rglob("0*") if path.suffix in (".log", ".segments")]
    moves = [] if IS_CONTROL else [(path, cluster.root_directory / f"moved-{index}") for index, path in enumerate(paths)]
    for path, moved_path in moves:
        shutil.move(path, moved_path)
    cluster.start()
    time.sleep(8)
    cluster.kill(*names)
    for path, moved_path in moves:
        shutil.move(moved_path, path)
    cluster.start()
    result = get_rows_or_error(client, "SELECT COUNT(*) FROM recent", 10)
    require(result == [[2000]], f"with all files back, COUNT(*) gives {result}")
    return "row_count=2000"


run_cases([returned_log_files])
