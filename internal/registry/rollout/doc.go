// Package rollout has the rules that decide which site and robot gets which version of a tag. It performs no I/O.
// See docs/rollouts.md.
//
// A tag is a log of Change values, and its State is the result of applying them in order. A write has three steps:
//
//  1. A Command, a push or a "tag set" yields a Target: the version and the rollout that the tag is to have.
//  2. State.BuildChange compares the Target with the State, and decides what the difference withdraws.
//  3. The caller stores the Change, and every node passes it to State.ApplyChange.
//
// The invariants, in which a robot that has been selected or pinned counts as a site:
//
//   - A site's record is a function of one State.
//   - Only a Withdrawal in a Change withdraws a version, and it lasts until the site gets that version again.
//   - A version is never withdrawn from a site that is to have it.
//   - The size of a Change depends on what it changes, not on the tag's earlier changes.
package rollout
