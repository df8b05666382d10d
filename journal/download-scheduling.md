# Several downloads on one uplink

Release 1 downloaded one manifest at a time, so that two images could not both transfer a file that they share. A small fix therefore waited for a whole
large update, a superseded build was downloaded to its end, and each of several tags paid its round trips in turn.

## Decisions

**Fewest remaining bytes first.** Equal shares would delay every update. The oldest download gets a quarter of the uplink, since strict priority starves it.
A small update behind a large one now takes 6 s on a loaded machine, also behind a buffering proxy.

**The registry compares plans.** Only it knows which files a bundle yields before the recipe arrives. The leader fetches the shared bundles, decodes them and
requests a new plan. Plans of at most 64 KiB skip the comparison, which would double their time.

**A switch of unknown cost happens once.** The size of a successor's plan is known only once the shared files are at the site. Switching every time would
never finish an update if builds arrive faster than the uplink carries them. The reproduction with a superseded build now downloads 6.7 MB.

My first version ignored that a cancelled update's files are also the best delta bases for its successor. Fault runs with retention showed single-transfer
violations, so the comparison now returns the bundles with similar files too, unless they cost more than the plan that they would shorten.

## The standing credit

After the notification, a small update took one round trip for its plan and another for its bytes. An idle leader now tells the registry its bases and reserves
64 KiB of its window, so both arrive with the notification. Bytes pushed outside the window would break the bound on what a leader's failure costs.

With 8 robots, no loss and a loaded machine, a 1 KB update took 1.4 s and a 45 KB one 3.0 s. An idle machine has not been measured.
