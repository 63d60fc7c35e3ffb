"""Where the time of a run goes: its phases, their tails and the use of each resource."""
