"""A file load with a slow expression must not delay a file load of one row to another table.

The control uses a cheap expression.
"""

import random
import time

from known_support import IS_CONTROL, count_rows, run_cases
from lib.bar import wait_until
from lib.cluster import Cluster


def file_load(cluster: Cluster) -> str:
    client, directory = cluster.clients[0], cluster.import_directory
    client.execute_sql("CREATE TABLE documents (id INT, text STRING)")
    client.execute_sql("CREATE TABLE sales (id INT)")
    (directory / "documents.csv").write_text("".join(f"{row},{random.randbytes(4000).hex()}\n" for row in range(4_000)))
    (directory / "sales.csv").write_text("1\n")
    pattern = "x" if IS_CONTROL else "[0-9a-f]{1,1000}" * 4 + "x"
    condition = " OR ".join(f"text REGEXP '{pattern}{term}'" for term in range(40))
    client.execute_sql(
        f'LOAD LABEL slow (DATA INFILE ("file://{directory}/documents.csv") INTO TABLE documents WHERE {condition}) '
        'PROPERTIES ("split_size" = "1048576")'
    )
    time.sleep(3)
    client.execute_sql(f'LOAD LABEL plain (DATA INFILE ("file://{directory}/sales.csv") INTO TABLE sales)')
    wait_until(lambda: count_rows(client, "sales") == 1, 20, "a file of one row beside a slow file load")
    return "the file loaded"


run_cases([file_load])
