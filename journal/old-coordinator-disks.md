# When the restart rule has too few witnesses

The [restart rule](coordinator-restart-rule.md) checks a disk against its peers. That fails in two ways: the peers are as old,
or they are gone.

## A majority of old disks

Restoring all coordinators from volume snapshots looked like an ordinary restart. Only a starting node noticed, and only if one
of its tablets had lost a version. Running nodes continued, and a lost `DROP USER` or `CREATE TABLE` was never noticed. The nodes are the
remaining witnesses, so they remember a log position, and the question is what identifies one.

| Option | Outcome |
|---|---|
| The index | Not built. The restored log grows past it, as soon as a node with an older or empty disk loads. |
| Term and index | Not built. The restored group holds elections for the terms that it forgot, and can produce the same pair. |
| A hash chain over entries | Not built. Checking a past position needs the hash of every index. |
| A random nonce per leadership, and the index | **Built.** The state keeps one record per leadership, and each entry grows by one number. |

A heartbeat's answer carries the position, so following one leader costs no message. That answer can come from a deposed leader,
so it is never a reason to refuse; a linearizable read decides. That read is separate from the leader probe, because relays merge
the probes of all nodes into one. It adds one round trip to a failover.

A node exits instead of waiting, because it follows publishes from any coordinator, and those of another log could delete its replicas.

## Two of three disks

With one machine gone, a restart of another left only the recovery that accepts data loss, although nothing was lost. No
protocol can tell this from an old disk, so the operator has to supply that fact.

| Option | Outcome |
|---|---|
| A setting or a start flag | Not built. It would stay in a service file, and admit an old disk years later. |
| A marker file, written while the process is stopped | Not built. A backup could contain it. |
| A request to the waiting process | **Built.** It evaluates the rule once, with its own disk as a witness, and stores nothing. |

In the consensus simulation, an operator who asserts every disk after each fault causes a safety violation in 5 of 200 seeds with
3 members. One who asserts only current disks causes none in 400. These runs found two further faults:

- The first version accepted the assertion while a cluster was being created. Two members then started without the third, and
  one damaged disk looked like two. It now applies only once some log has an entry.
- Concurrent drops of the leader and its successor crashed the leader: the check for a running leadership transfer missed one that
  was still queued.
