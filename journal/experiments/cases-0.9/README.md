# Cases found while 0.9.0 was made

Models wrote these. Each shows one fault on the real programs, and opens with its steps, the promise and the cause. It exits 0 if the product is right, 1 if the fault shows and 2 if it can't set up.
`CONTROL=1` leaves the trigger out. They need the testers' library of shell functions, which isn't in this repository, as `../lib`.
[The summary](../../testers-0.9.md) has the counts.
