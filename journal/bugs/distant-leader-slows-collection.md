# A distant Raft leader slowed collections

**Found by.** It was a documented limit.

**How it showed.** On a follower 120 ms from the leader, a collection of 80 packs took 41 to 44 s.

**Cause.** The first guess, a transaction for each pack, was wrong. A trace showed about 90 sequential linearizable reads of 0.4 s each, nearly all independent of the number of packs.

**Fix.** The expiry of roots, each listing of roots, and each confirmation share one such read through `kv.Store.WithBarrier`. The barrier of a mark starts after the condemnation. The same collection takes 19 s.

**Cost.** None. The commits and the deletion of files still need their round trips.

**Test.** `TestEachStepOfACollectionSharesOneLinearizableRead`.
