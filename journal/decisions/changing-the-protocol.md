# Changing the protocol

## The problem

Releases of one protocol roll node by node. A release that changed the wire needed every node stopped by hand at about the same time, which is not a plan for 1,000 nodes.
A roster could name another protocol, but no command set it, and a node that met it only stopped. Whatever a later release needs of this one must be in this one.

## Options

These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| The later release speaks both protocols | It would carry two machines, and keep code only so that old programs run |
| Replace the program on disk, and let the node restart at the edge | A node that restarts before the edge runs a program that cannot vote. After a power cut everywhere the valley could never reach its edge |
| Name the next program in each node's config | It takes a restart and an edit on every node, and a later config may differ |
| **Install it beside the old one, as `tidewatch-protocol-N`** | Built. Until the edge nothing has changed, and a node that lacks the file says so when the change is staged |

A node asks the program for its protocol before it stages the change, so `apply` needs no new field to count who is ready. At the edge it writes the number into its data folder and executes that program.
The note matters because the later release may convert the folder, after which the old one could not read even the roster there.

## What reading found

A node that slept through the edge would never have woken. Its peers speak another wire version, and each side dropped all of the other's datagrams, the letters that lead across an edge included.
Letters now pass in any version, and any other datagram of another version is answered like a ping.

## Measured

The test plays the later release with this code, under protocol 2 and the next wire version. On four real nodes under load, in a test build, proposing, signing and applying took 2.46, 2.41 and 2.44 s, and the next reading was saved 0.1 s later.
That bounds the pause, and is over the 1 s of other changes. A new process cannot know that it has not voted in the new epoch, so it waits behind its fence. Handing that knowledge over would be
a promise between two releases on which safety rests, to save a second every few years. It was left out.

No real second protocol exists, and the hand-over has not run under systemd.
