//! Which shard holds each group, account and device.

use hawser_protocol::wire::{Request, request::Kind};
use hawser_protocol::{AccountId, DeviceId, GroupId};

/// A shard's index, from 0.
pub type ShardId = u16;

/// The shards of a federation. It never changes once the federation holds data.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Layout {
    /// How many regions there are: at least one.
    pub regions: u8,
    /// How many shards each is home to: at least one.
    pub shards_per_region: u16,
}

/// Which node must handle a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Route {
    /// The one that the device is connected to.
    Local,
    /// The one that leads this shard.
    Leader(ShardId),
}

impl Layout {
    /// How many shards there are.
    pub fn shards(self) -> u16 {
        u16::from(self.regions) * self.shards_per_region
    }

    /// The region from which a shard should be led.
    pub fn home(self, shard: ShardId) -> u8 {
        (shard / self.shards_per_region) as u8
    }

    /// The shard that orders a group: one of its home region's.
    pub fn group_shard(self, group: GroupId) -> ShardId {
        let first = u16::from(group.home() % self.regions) * self.shards_per_region;
        // One log decides between all generations of a direct conversation.
        let key = if group.is_direct() { group.high } else { group.low };
        first + (key % u64::from(self.shards_per_region)) as u16
    }

    /// The shard that holds an account's device list.
    pub fn account_shard(self, account: AccountId) -> ShardId {
        account.partition() % self.shards()
    }

    /// The shard that holds a device's key packages, which is its account's.
    pub fn device_shard(self, device: DeviceId) -> ShardId {
        device.partition() % self.shards()
    }

    /// Where this device's request must go.
    pub fn route(self, request: &Request, device: DeviceId) -> Route {
        Route::Leader(match &request.kind {
            Some(Kind::Post(post)) => self.group_shard(post.group),
            Some(Kind::DatedPost(dated)) => self.group_shard(dated.post.group),
            Some(Kind::Upload(upload)) => self.group_shard(upload.group),
            Some(Kind::Create(create)) => self.group_shard(create.group),
            Some(Kind::Follow(cursor)) => self.group_shard(cursor.group),
            Some(Kind::PostGapNote(post)) => self.group_shard(post.group),
            Some(Kind::ReadGapAnswer(read)) => self.group_shard(read.group),
            Some(Kind::OfferSeats(offer)) => self.group_shard(offer.group),
            Some(Kind::LastKnown(known)) => self.group_shard(known.group),
            Some(Kind::Ask(ask)) => self.group_shard(ask.group),
            Some(Kind::Propose(propose)) => self.group_shard(propose.group),
            Some(Kind::Commit(commit)) => self.group_shard(commit.group),
            Some(Kind::Hello(_) | Kind::Stock(_) | Kind::PushReport(_) | Kind::Sleep(_)) => {
                self.device_shard(device)
            }
            Some(Kind::BlockList(_) | Kind::Hold(_)) => self.device_shard(device),
            Some(Kind::Claim(claim)) => self.device_shard(claim.device),
            Some(Kind::Amend(amendment)) => self.account_shard(amendment.account),
            Some(Kind::GiveBack(revocation)) => self.device_shard(revocation.device),
            Some(Kind::Register(grant)) => self.account_shard(grant.account),
            Some(Kind::Enter(_) | Kind::Lookup(_) | Kind::Fetch(_) | Kind::ReadRange(_))
            | Some(Kind::Ping(_) | Kind::Credit(_) | Kind::Unfollow(_) | Kind::Offers(_))
            | Some(Kind::PackedPost(_) | Kind::ChunkCredit(_) | Kind::Resume(_))
            | None => return Route::Local,
        })
    }
}
