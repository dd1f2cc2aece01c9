# A restored copy replaces a table only on request (WRONG-51, PROMISE-17)

**Problem.** After a restored copy took a table's name, a repeated commit could be confirmed although the copy lacked its rows. Release 0.3.0
inferred replacements from renames. [Its journal](bugs/wrong-51-commit-of-replaced-table.md) lists seven open sequences, and shows that a rollback and a
rotation can send identical statements.

**Design.** The statement says `REPLACE LABELS` or `KEEP LABELS`, and is refused without either. `TableSuccessions` stores the answer by table ID, so
later renames cannot change it. The inference runs only for entries of feature level 3, and its results hold until a clause ends them.

| Rejected, by reasoning | Why |
|---|---|
| A swap with a bare `REPLACE LABELS` | Both tables take a used name. Writing them in the other order would silently replace the copy. Hence `OF name`. |
| Replace every table that ever had the name | The retry of a batch in a table that was archived before the backup would load again. Only tables that had the name since the snapshot count, and those that were already replaced under it. |
| Require a clause after `DROP TABLE` | That is the commonest restore, and a dropped table's labels are absent. The clause is required if that table is recovered. |

**Cost.** A restored table stays a copy, so each later swap of it needs `KEEP LABELS`.

**Remains.** A load that is running at the swap commits into the replaced table, as after any swap. One rule is still implicit: the restored
commits of a copy that only ever had an alias do not count for the copy in use.
