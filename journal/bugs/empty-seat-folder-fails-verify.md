# `verify` failed a sound job on a first host that came back empty and got another seat

An independent test of moving seats found it. Its cause, fix and test are those of
[verify-fails-resumed-pools-host](verify-fails-resumed-pools-host.md).
