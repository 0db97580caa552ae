#!/bin/bash
# Runs a command beside a real Slurm cluster of six nodes, n1 to n6, made of namespaces.
#
#     tests/launcher/with_slurm.sh sbatch --wait --nodes 4 deploy/slurm.sh ...
#
# It needs root, iproute2, and Debian's slurmctld, slurmd and slurm-client. Each node has its own
# /dev/shm and local disk (/run/local), and, as on Debian, finds its own name at 127.0.1.1.
# Everything ends with the command.
set -euo pipefail
if [[ $$ != 1 ]]; then
    exec unshare --net --mount --uts --pid --fork --mount-proc --kill-child "$0" "$@"
fi

mount -t tmpfs none /run
mkdir -p /run/slurm/{state,n{1..6}} /run/local
hostname head
ip link set lo up
ip link add switch up type bridge
ip address add 10.9.0.100/24 dev switch
{
    printf '127.0.0.1 localhost\n10.9.0.100 head\n'
    for n in {1..6}; do echo "10.9.0.$n n$n"; done
} >/run/hosts
mount --bind /run/hosts /etc/hosts

export SLURM_CONF=/run/slurm/slurm.conf TMPDIR=/run/local
cat >$SLURM_CONF <<END
ClusterName=test
SlurmctldHost=head
AuthType=auth/none
CredType=cred/none
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
StateSaveLocation=/run/slurm/state
SlurmdSpoolDir=/run/slurm/%n
SlurmdPidFile=/run/slurm/%n.pid
SlurmdLogFile=/run/slurm/%n.log
SlurmctldLogFile=/run/slurm/head.log
SlurmdParameters=config_overrides
NodeName=n[1-6] NodeAddr=10.9.0.[1-6] CPUs=2
PartitionName=all Nodes=ALL Default=YES State=UP
END
echo CgroupPlugin=cgroup/v1 >/run/slurm/cgroup.conf # Unused, but slurmd must not look for one.

slurmctld
for n in {1..6}; do
    ip netns add "n$n"
    ip link add "port$n" up master switch type veth peer name eth0 netns "n$n"
    sed "s/^10.9.0.$n /127.0.1.1 /" /run/hosts >"/run/hosts$n"
    ip netns exec "n$n" unshare --uts bash -ec "
        hostname n$n
        ip link set lo up && ip link set eth0 up && ip address add 10.9.0.$n/24 dev eth0
        mount --bind /run/hosts$n /etc/hosts
        mount -t tmpfs none /run/local && mount -t tmpfs none /dev/shm
        slurmd"
done
for _ in {1..100}; do [[ $(sinfo -h -t idle -o %D) == 6 ]] && break || sleep 0.2; done
"$@"
