# CRASH-1: a stripe with too few nodes halted all coordinators

- **Found by** independent tests of the coordinators and of storage, run by models.
- **Symptom:** after `DECOMMISSION`, a higher `replication_num` and `DROP NODE`, the next full stripe halted the coordinators
  with `NoSuchElementException`, again at each restart.
- **Cause:** `AddStripe` was the only command that placed tablets without comparing the node count with the replica count,
  and `DROP NODE` did not repeat the check of `DECOMMISSION`.
- **Fix:** such a stripe is not proposed, and a logged one has no effect. That applies at every feature level, exactly
  where 0.2.0 halted, so a halted group starts once it is upgraded. `DROP NODE` is refused if too few nodes would remain.
- **Test:** `StripeTest`, which also applies the entries that a leader of 0.2.0 logged.
- **Cost:** such a `DROP NODE` needs another node, or a lower `replication_num`, first.
