# A calm evening at 60 sites, for tools/link_cuts.py to put behind one link.
name: shared-link
duration_s: 90
sites: {count: 60}
