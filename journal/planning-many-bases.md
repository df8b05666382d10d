# Planning for many combinations of bases

## Problem

The first run with 50,000 sites had 100 versions in use, each one of three builds of 1.2 GB with a 20 KB file of its own. Offers named 1 to 30 bases, in about 2,500
combinations. A release of 55 kB took over 8 minutes instead of 20 s, because each combination had its own plan, and each plan read the same files again.
