# Staging a file again after its takedown is lifted shows it at its old path

State: open

**Found by** a model that tested stages before their release.

**How it shows** After a takedown and its lifting, staging the same bytes makes the old `/v/N/PATH` give 200, before any spread. This was seen. The bytes were public once.

**What to do** Stage such a file only when it may be public again.
