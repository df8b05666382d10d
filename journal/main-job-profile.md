# Where the time of a rollout goes

## Questions for many machines

One machine of 32 cores holds about 4,000 emulated sites, or 100 agents that decode. It cannot answer these:

1. With 50,000 sites, 100 versions in use, 40,000 stored versions and 128 registry cores: what limits a release, also as a zone fails or all sites reconnect?
2. With 2,400 real agents and the 12 GB image: where does a robot's time go, and which robots are last?
