# PROMISE-43: the backup of a restored table restored without its oldest partition

- **Found by** an independent test of recorded histories, run by a model.
- **Symptom.** A restored table with `partition_ttl` was backed up after a partition boundary. Seconds after that backup was restored,
  its oldest partition went to the recycle bin, without any load.
- **Cause.** A restored table keeps the age of its snapshot until its first load, but its backup had only the current time.
- **Fix.** From feature level 3, the manifest and the restored table keep the time at which the source stopped aging.
- **Cost.** One optional time for each table of a backup.
- **Test.** `RestoredTableAgeTest`.
