"""The scenarios of the testbed on many machines, in real time. See run_machines.py."""
