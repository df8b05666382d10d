// Package powerloss tests that a robot keeps a complete release and a working agent when it loses power, and with it
// all unsynced writes, during activations and self-updates. It contains only tests. See journal/power-loss.md.
package powerloss
