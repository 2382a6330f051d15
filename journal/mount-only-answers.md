# The mount only answers

0.4.0's mount let the kernel skip `open`, and pushed small files into the page cache ahead of a copier. Together they made a full copy about twice as
fast ([client-mount](client-mount.md)). They also served taken-down files ([61](bugs/061-mount-serves-taken-down.md)), and could leave a killed mount
unable to die ([80](bugs/080-killed-mount-hangs.md)).

| Option | Why not |
|---|---|
| Invalidate a file's pages when its order arrives | An order names bytes, not paths. Finding their inodes means walking every open version, and an invalidation waits on page locks as a store does. |
| Remember every inode that was read | Memory for each file, which ranks as inode numbers exist to avoid. |
| Push pages from the second process | It would need the connection's descriptor, and a thread stuck there keeps the connection open just the same. |
| Read with no cache (`direct_io`) | Each read of a hot file would reach the mount, and shared mappings would fail. |
| **Answer `open`, and never notify** | Chosen. The kernel still caches pages, but no reader gets to them without the mount's word. |
