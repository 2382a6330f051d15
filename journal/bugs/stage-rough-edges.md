# Stages give a needless conflict, and three misleading answers

State: open

**Found by** a model that tested stages before their release.

- A second `publish tree --stage S --check` conflicts with that tree's own earlier revision.
- A path that both a stage and its landing change is counted twice.
- `--when-spread` says that its stage remains after someone has dropped it.
- `tag` exits 8 on an origin that is half upgraded.
