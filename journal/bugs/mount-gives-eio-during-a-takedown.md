# A mount gives EIO for a file that is being taken down

State: open

**Found by** a model that ran `slipway-lab faults --seed 1` on a host that was short of CPU.

**How it showed.** One read that overlapped the takedown got EIO, and later ones EACCES. It was seen once.

**Cause.** Not traced. From reading: the servers withheld the bytes, and the first to answer denied having a new order.

**Fix.** None yet. To try: after a refusal, ask every server for its orders.

**Test.** None, since it hasn't been reproduced.

**Cost.** None.
