//! Drawing in place at the foot of a terminal.
//!
//! Invariant: between draws the terminal is in its ordinary state, with the cursor shown on the line below the frame.
//! So however the process ends, there is nothing to restore.

use std::io::{self, Write};

use console::{Term, measure_text_width, style, truncate_str};

/// Begins a synchronized update, so that the terminal shows no half-drawn frame, and hides the cursor during it.
const BEGIN_FRAME: &str = "\x1b[?2026h\x1b[?25l";
const END_FRAME: &str = "\x1b[?25h\x1b[?2026l";
const ERASE_REST_OF_LINE: &str = "\x1b[K";
const ERASE_REST_OF_SCREEN: &str = "\x1b[J";

/// A frame that each draw replaces. Where the output is no terminal, nothing is drawn.
pub struct Screen {
    term: Term,
    can_draw: bool,
    drawn: Vec<String>,
}

impl Screen {
    /// A screen on standard output.
    pub fn stdout() -> Screen {
        let term = Term::stdout();
        let can_draw = term.is_term() && std::env::var_os("TERM").is_none_or(|kind| kind != "dumb");
        Screen { term, can_draw, drawn: Vec::new() }
    }

    /// The lines and columns that a frame may fill. The last of each is kept free, so that nothing scrolls or wraps.
    pub fn room(&self) -> (usize, usize) {
        let (height, width) = self.term.size();
        (usize::from(height).max(2) - 1, usize::from(width).max(2) - 1)
    }

    /// Replaces the frame, keeping the last lines if there are too many. Lines are overwritten rather than erased
    /// first, which avoids flicker.
    pub fn draw(&mut self, lines: &[String]) -> io::Result<()> {
        let (height, width) = self.room();
        let fitted = lines[lines.len().saturating_sub(height)..].iter().map(|line| truncate_str(line, width, "…"));
        let lines: Vec<String> = fitted.map(String::from).collect();
        if !self.can_draw || lines == self.drawn {
            return Ok(());
        }
        // If the window has been narrowed, the old frame's lines have wrapped.
        let old_height: usize = self.drawn.iter().map(|line| measure_text_width(line).div_ceil(width + 1).max(1)).sum();
        let up = if old_height > 0 { format!("\x1b[{old_height}A") } else { String::new() };
        let body: String = lines.iter().flat_map(|line| [line, ERASE_REST_OF_LINE, "\n"]).collect();
        self.drawn = lines;
        self.term.write_all(format!("{BEGIN_FRAME}\r{up}{body}{ERASE_REST_OF_SCREEN}{END_FRAME}").as_bytes())
    }

    /// Erases the frame.
    pub fn clear(&mut self) -> io::Result<()> {
        if self.drawn.is_empty() {
            return Ok(());
        }
        // Some terminals copy the screen to the scrollback when it is erased from the top corner, so keep one line.
        self.draw(&[String::new()])?;
        self.drawn.clear();
        self.term.write_all(b"\x1b[A")
    }
}

/// A progress bar of `width` columns. The bar is empty only if `share` is 0, and full only if it is 1.
pub fn bar(share: f64, width: usize) -> String {
    let halves = (share.clamp(0.0, 1.0) * (2 * width) as f64) as usize;
    let halves = halves.max(usize::from(share > 0.0));
    let filled = "━".repeat(halves / 2) + &"╸".repeat(halves % 2);
    format!("{}{}", style(filled).yellow(), style("┄".repeat(width - halves.div_ceil(2))).dim())
}
