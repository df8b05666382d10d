# Host state that changes after `wisp run` has started

## Problem

`wisp run` copied Docker's restrictions without the flags that lift them, and captured the host's state once. A USB camera that reconnected could not be opened, a container that started
before the uplink never got a name server, no flag exposed `/sys/firmware`, and `--runtime nvidia` silently gave no GPU to an image without `NVIDIA_VISIBLE_DEVICES`.

## Decisions

| Subject | Chosen | Not chosen |
|---|---|---|
| Devices that appear later | Docker's `--device-cgroup-rule`, with a volume for the nodes | `--privileged` grants far more. Letting `--device DIRECTORY` allow whole major numbers would silently widen existing commands: the major number 10 has `/dev/kvm` and `/dev/fuse` |
| `/etc/resolv.conf` and `/etc/hosts` | A copy for each container, compared twice a second and rewritten in place | A bind mount keeps the replaced inode. inotify needs a watch for each link of a symlink chain whose directories may not exist yet. Ordering the unit after the network would keep an offline robot from starting |
| Masked paths | A volume at or below a masked path lifts that mask, because runc masks after it mounts. `systempaths=unconfined` lifts all | A volume above it, such as `/sys`, lifts none: that would expose `powercap` in existing commands |
| NVIDIA's runtime | `NVIDIA_VISIBLE_DEVICES=all` unless something names the variable | A warning. Nobody selects that runtime to get no GPU. No real GPU was tested |

The rewrite of a copy is not atomic. It is one `write`, padded with newlines to the former length, and then a truncation, so a reader never finds an empty file or a remainder of the former text.
A host without one of these files now gives the container an empty one, where it used to see the image's.
