# A fix among builders

On real machines a small fix took 6 s among 400 builders. `experiments/stages/builders.py` shows the same on four cores.
