// Package runtimes tests an agent process with real build tools and container runtimes. It has only tests.
package runtimes
